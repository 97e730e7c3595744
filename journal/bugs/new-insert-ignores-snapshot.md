# An update that only inserts ignored `snapshot=`

A lead of the first independent tests, which an independent tester of the core (a model) reproduced. With a collected or future snapshot the update succeeded, instead of getting 410 or 400.

## Cause

`UpdateTransaction` opened its base snapshot on first use, and an insert never uses it.

## Fix

A request that names a snapshot opens it at the start.

## Tests

`KeyExpiryTest.anInsertNeedsTheSnapshotThatItNames`.
