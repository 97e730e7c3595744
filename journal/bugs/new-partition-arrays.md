# Concurrent `DISTINCT` joins or groupings ended a node

**Found by** an independent tester of query fixes (a model). The grouping case came from looking for the same mistake elsewhere. 0.2.0 has the `DISTINCT` case too.

**How it showed.** With `--memory 256m`, 24 concurrent `SELECT DISTINCT` over a chain of eight patterns and 20,000 statements ended the node with status 3. So did 24 groupings with 14 counts and 50,000 groups.
One `DISTINCT` chain of 200 patterns also exceeded 25 s with `--memory 800m`, where 0.2.0 took 1.3 s.

**Cause.** `LongStore` counts no array of up to 8 KiB. A partitioned set has 128 of them, and a grouping 64 more per aggregate. Each pattern under `DISTINCT` has such a set, for its `DuplicateFilter`.
In the long chain, those sets outgrew the query's memory during their trial of 16,384 rows, and thread dumps showed the time going into spill files.

**Fix.** `PartitionMemory` accounts for these arrays, in a pool of a sixth of the heap. A set that gets no reservation stays one table under one lock. A grouping that gets none fails with 503, or with 413 if it alone is too large.
A filter's trial ends at its share of the query's memory, and no sooner than 1,024 rows. The chain of 200 takes 4 to 5 s on a busy machine.

**Rejected.** Spilling the short arrays saves nothing, since a spill file has about 5 KiB of locks on the heap. Reserving them in the pool of intermediate results would refuse queries that can spill today.
Dividing the trial by the thread count would shorten it for ordinary plans on small nodes with many cores. The first versions of the test demanded that a chain of 100 spill little or nothing, and failed; one was committed that way.
The rows of these sets also have a column for each variable that only later patterns bind, so long chains still spill. Omitting those columns would change every plan, and was not tried.

**Cost.** With `--memory 256m`, a grouping with 40 counts and 50,000 groups gets 413, and of 24 concurrent ones with 14 counts, 23 got 503.

**Test.** `DistinctRowsTest.partitionsOnlyAsManySetsAsItsMemoryAllows`, `OperatorMemoryTest.thePartitionsOfAggregatesShareOneLimit` and `DuplicateFilterMemoryTest` each failed without their part of the fix.

**Open: a slower case.** An independent tester (a model) found that a `DISTINCT` path of eight edges beside 100 `OPTIONAL` patterns takes 5.7 s with `--memory 256m`, where 0.2.0 takes 0.4 s. No wrong answer was seen.
The trial's share is divided by all variables, also those without a filter, so it can end before duplicates appear. A path of 12 edges with 250 such patterns exceeded a spill limit of 40 MiB in a unit test.
Dividing by the filters that an execution has created brought the tester's query to 0.37 s. But that unit test still exceeded its spill limit now and then (one of six consecutive runs), and the cause was not found, so neither was kept.
