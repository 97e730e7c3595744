# Bug 58: `restore` of large literals ends a node

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Restoring 40 literals of 8 MB ended the node at the endpoint with an `OutOfMemoryError`.

**Cause.** Up to 32 frames were minted at once, whatever their size, and minting copies a term several times.

**Fix.** The pending frames are also limited to 1/64 of the heap; a larger one is minted by itself. By the code, the up to 16 workers of a backup
had the same fault, so only one at a time now holds a batch above 2 MiB. Such a term is read twice on its replica. On a heap below 2 GiB a
restore has fewer frames in flight.

**Test.** `AdminCommandsTest.restoresLongLiteralsWithTheMemoryThatLoadedThem` failed without the limit. `BackupTest.restoresTermsThatExceedTheReadLimit` covers the backup's path.

**Scenario.** `operator-restore-large-terms` failed on 0.2.0. It passes, with its control.
