# Concurrent `DISTINCT` joins or groupings ended a node

**Found by** an independent tester of query fixes (a model). The grouping case came from looking for the same mistake elsewhere. 0.2.0 has the `DISTINCT` case too.

**How it showed.** With `--memory 256m`, 24 concurrent `SELECT DISTINCT` over a chain of eight patterns and 20,000 statements ended the node with status 3. So did 24 groupings with 14 counts and 50,000 groups.
One `DISTINCT` chain of 200 patterns also exceeded 25 s with `--memory 800m`, where 0.2.0 took 1.3 s.

**Cause.** `LongStore` counts no array of up to 8 KiB. A partitioned set has 128 of them, and a grouping 64 more per aggregate. Each pattern under `DISTINCT` has such a set, for its `DuplicateFilter`.
In the long chain, those sets outgrew the query's memory during their trial of 16,384 rows, and thread dumps showed the time going into spill files.

**Fix.** `PartitionMemory` accounts for these arrays, in a pool of a sixth of the heap. A set that gets no reservation stays one table under one lock. A grouping that gets none fails with 503, or with 413 if it alone is too large.

**Rejected.** Spilling the short arrays saves nothing, since a spill file has about 5 KiB of locks on the heap. Reserving them in the pool of intermediate results would refuse queries that can spill today.

**Cost.** With `--memory 256m`, a grouping with 40 counts and 50,000 groups gets 413, and of 24 concurrent ones with 14 counts, 23 got 503.

**Test.** `DistinctRowsTest.partitionsOnlyAsManySetsAsItsMemoryAllows` and `OperatorMemoryTest.thePartitionsOfAggregatesShareOneLimit` each failed without their part of the fix.

## The long chain

Probably it is a cost of [filtering small batches](new-small-batches-multiply-duplicates.md). Its test is `DuplicateFilterMemoryTest`.

| Attempt | Result |
|---|---|
| End each trial at the query's memory divided by its variables (c2dac0be) | The chain of 200 took 4 to 5 s. But an independent tester (a model) found a path of eight edges beside 100 `OPTIONAL` patterns that took 5.7 s instead of 0.4 s: the trials ended before duplicates appeared. That shape is likelier, so this was undone |
| Divide by the filters instead | That query took 0.37 s, but its unit test exceeded its spill limit in one of six runs, for a cause that was not found. Not kept |
| Omit from each set the columns that only later patterns bind, which are most of its size | Kept. It is decided for each batch, so no plan changes. Alone, the test still spilled over 40 MB |
| Build a set only once linear counting, in 8 KiB, finds a fifth of the rows repeated | Kept; the test passes. A row from before that point can pass a second time |

The first versions of the test demanded that a chain of 100 spill little or nothing, and failed because of those columns; one was committed that way.
