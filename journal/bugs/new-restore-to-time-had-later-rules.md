# A restore to a time had later roles and bindings

## Symptom

Two restores to a time had shapes that were bound after that time. `ArchiveTest` showed the same for a role, so a restore to the time before a wrong grant kept that grant.

## Cause

A time names the position before the next entry with a later time. Changes of rules had no time, so all of them up to the next commit or checkpoint counted as earlier.

## Fix

Those records now get a time, as commits do. Taking the rules of the last entry with a time was rejected: it would miss a revocation between that entry and the requested time.
