# New bug: A `SERVICE` or `GROUP BY` with 9,000 variables ends a node

**Found by** an independent tester of clients (a model). The author of the fix found the case of `GROUP BY`; two wide sorts passed.

**Symptom.** Three such queries on 4,900 rows ended a node with `--memory 800m`.

**Cause.** `RowBuffer`, `ServiceCall.addSolutions`, `Aggregation.emitTable` and `PartitionBuffers` allocated a fixed number of rows for every column.

**Fix.** They take their row count from `Batch.getRowLimit`, as the planner does.

**Cost.** Smaller batches for rows of 64 or more columns.

**Test.** `RowBufferTest` and `PartitionBuffersTest.flushesWideRowsInSmallChunks` failed without the fix. So did the scenario.
The cases of `WideRowBuffersTest` for the other two allocations, and for the result columns in the planner's batch size, each failed with their fix reverted.
The one for groupings first checked the size of result batches, and passed without the fix; it now measures allocations.
