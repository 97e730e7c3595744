# Concurrent star queries ended a node

**Found by** an independent tester of limits (a model). Sixty concurrent `SELECT * {?s <n> ?v0, ..., ?v29}` ended a node with
`--memory 256m` with status 3, in four of six runs.

**Cause.** The batches of one thread were bounded, and so was the number of helper threads, but the first thread of each query was in
no account. A class histogram showed 74 MB of `long[]` and 14 MB of `int[]` in a heap of 120 MB. Besides its columns, each lookup
holds keys and row indexes for each input row, and 36 KiB for a merge once its input has 64 rows.

**Fix.** All operators of a node share `OperatorMemory`, a quarter of the heap. A query or stage reserves its operators with batches of
32 rows before it starts, beyond 64 KiB, or gets 503. A `BatchWriter` reserves each fourfold growth, and divides its output if that
is refused. Batches of more than 512 rows may fill 40% of the limit, and smaller ones 60%. The histogram then showed 10 MB and 5 MB.

| Other option | Why not |
|---|---|
| Reserve the plan's largest batches at the start | Most queries never fill them, and would be refused needlessly |
| Reserve from the memory of intermediate results | Three large joins fill that with state that could spill, and others would get 503 |
| A fifth of the heap, of which batches may fill 75% (tried) | It left room for about 20 of these queries |

**Cost.** Every query creates two small accounts, and a writer that passes 32 rows updates a shared counter up to four times. This was
not measured. Under pressure, batches of 32 rows neither merge nor switch to a hash join, and need more messages on remote data.
The estimate counts columns that operators share, so batches shrink earlier than they must.

**Test.** Both cases of `OperatorMemoryTest` failed without the fix. The scenario passed three times, and so did its control.
`DifferentialTest` also passed in a build whose batches never exceed 8 rows.
