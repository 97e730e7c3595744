# A power loss kept terms of entries that it discarded

## Symptom

A reader suspected it, and `LexiconFaultTest` reproduced the state: with fsyncs of 50 to 400 ms, a node recovered 100 terms and a position before their entry.
If the cluster then lost that entry, the history check would pass, and the node would keep IDs that are minted again for other terms. We did not run that second step.

## Cause

The lexicon has a manifest of its own. A checkpoint wrote it at once, while the write-ahead log was still syncing and before the statement manifest, which holds the position.

## Fix

The lexicon's flush waits for the write-ahead log. The checkpoint first appends the applied position, since copied terms can belong to entries of which the node got only that.
Cutting the shards at each start would also work, but would discard the progress of every interrupted copy.
