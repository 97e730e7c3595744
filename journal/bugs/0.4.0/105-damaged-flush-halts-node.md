# Bug 105: A damaged flush halted a node that could repair it

**Found by** the project's own records, and reproduced by an independent tester of staging and storage (a model).

**How it showed.** One bit flipped in a new segment between its write and its rename. The node exited with 70.

**Cause.** Opening the file failed the checkpoint, although the segment's bytes were still on the heap.

**Fix.** `SegmentDirectory` deletes the file, logs an error, and writes it once more under a new number. A second failure still halts the node, whose disk then cannot store data. There is no cost.

**Test.** `SegmentDirectoryTest.writesASegmentAgainWhoseNewFileIsDamaged` failed without the fix. The scenario `staging-j30-damaged-flush-output-halts-node` failed on 0.4.0, and passes with its control.
