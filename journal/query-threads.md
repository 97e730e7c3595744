# Keeping the cores of a large query busy

## Problem

The analytic shapes were 5.6 times faster than on Virtuoso, against a target of 8, and three joins were slower. Profiles had pointed to the cache
misses of hash probes ([analysts' queries](analyst-queries.md)). But CPU time over elapsed time was 3.9 on 8 cores and 4.6 on 16.
Samples of single queries, listed by millisecond, showed why:

- Each phase woke its own helpers, and a hash table has five phases. Threads that needed the table slept, and then woke each other through a monitor.
- Every thread of a grouping took one lock for its first 8,192 rows: 5 of 13 ms for 1,000 groups.
- Shared partitions of a large grouping moved between cores with every batch, at 160 ns per row.
- Lookups of sorted subjects merged with SPO and counted as free, so they never became hash joins: 46 ms of CPU for 235,000 rows.

Figures are from one node with 10 million triples on a busy 32-vCPU EPYC guest: medians in ms of 7 to 11 runs that alternate between two warm processes.
The mean is the geometric one of the 13 shapes. Two processes of one build differed by 5%. The baseline is b56dbe42.

## Changes

| Step, on 8 cores | Mean before | After | Largest gain |
|---|---|---|---|
| One `TaskPool` per query, whose waiting threads help; merges across other statements count as seeks | 16.5, 16.8 | 15.3, 13.9 | `completeness` 23 to 14 |
| Also: groupings buffer rows by partition, and lock once per new group; hashed keys keep runs of 64 IDs adjacent; tables start at their estimated size | 18.5 | 14.4 | `papers-by-country` 26 to 17 |
| Against that build: join indexes omit exact keys, and partition their other columns with the positions | 15.2 | 14.9 | Within the noise; kept for its smaller indexes |

The changes within a row were not timed apart. Spinning for 0.5 ms before parking was switched in one process on 16 cores: 11.3, 11.0 and 11.5 ms
without it, and 10.3, 9.8 and 10.0 with it, for 45% more CPU time. So threads spin only while the node has one long query and few short ones.

On 16 cores, three alternating runs:

| | Virtuoso | Baseline | After |
|---|---|---|---|
| Mean | 66, 68, 70 | 15.7, 14.2, 15.7 | 9.6, 8.9, 8.3 |
| `asymmetric-links` | 14.5, 14.0, 14.2 | 11.1, 9.5, 10.1 | 7.1, 6.6, 6.4 |
| `completeness` | 9.1, 8.5, 8.5 | 20.9, 18.8, 18.9 | 12.0, 11.3, 10.6 |
| `several-types` | 24.8, 23.5, 24.3 | 46, 37, 37 | 28.5, 26.9, 23.4 |

The newer process had run more queries there. With equal warm-up the means were 17.4 and 12.4. The mean of the 102 analysts' queries went from 9.8 to 8.4, with equal answers.
On three nodes with 20 million triples and idle cores, the mean is [half that of 0.1.0](version-comparisons.md#three-versions-in-one-series).

## Failures and wrong guesses

| Attempt | Outcome |
|---|---|
| Flushing a partition under the lock that appends | All partitions fill at once, so `count-objects` went from 99 to 129 ms. With a lock of its own, 87 to 56 |
| Without spare memory, flushing every partition in order | Threads queued behind each other: `predicate-partitions` took 1,879 ms instead of 250 |
| Lock-free memory accounts and array pool, and a spinning lock in the task pool | A lock profile had shown 75 ms of waiting per query, and then 5. The mean gained 2 to 4%, so they were removed |
| Batches of 2,048 rows, to allocate less than 45 MB per query | 11.2 to 11.5 |
| Building all expected hash tables at once, to fill each other's gaps (switched) | 2%, and a wrong estimate would waste a table. Removed |
| Keeping the compiler from inlining spill file accesses into `LongStore`, which led a profile after a spill | No difference |

## Still slow

- Two of the analysts' queries became slower. `predicate-partitions`, with two DISTINCT counts, went from 427 to 543 ms on 8 cores, and spills 182 MB instead of 55.
  `predicates-by-class` went from 90 to 119 ms: it has five input rows per subject, so its merge had been cheaper than the hash join that now replaces it.
- On 16 cores, 30% of the CPU time is spinning between phases. A node that has run only a few hundred queries also spends 2 to 3 ms per query in interpreted code.
- `completeness` still builds three tables where Virtuoso merges; see [PSO](pso-order.md).
