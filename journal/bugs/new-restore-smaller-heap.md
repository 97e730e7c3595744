# `restore` into a cluster with less memory ended a node

A remainder of [bug 58](58-restore-large-terms.md), found by an independent tester of that fix (a model): literals of 18 MB from a node of 1 GiB, restored into nodes of 256 MiB.

## Cause

The node read and inflated a frame whole, up to 256 MiB, whatever its heap.

## Fix

A frame above an eighth of the heap gets 413 before it is held. A frame has about 1 MiB and one more term, and no release accepted a term above a sixteenth of the heap, so a backup still restores with the memory that wrote it.
The term limit of loads, a thirty-second, would have refused some of those.

## Tests

`BackupStreamTest`, which uses the new parameter and so cannot run on the old code, and the tester's scenario.
