# The costs of large joins

## Problem

After [stages ran in pieces](stage-pieces.md), the eight large joins of `bench` took 3.7 s alone with 10 billion triples, and 9 s in the working day (geometric means; the targets are 0.8 and 2).
Their CPU time on all cores already exceeded the target, and the reports did not say where tasks waited. Analyzed plans now show, per stage, the task time, the setup, the wait for input, the throttling and the spilled bytes.

| Finding at full size | Cause |
|---|---|
| The triangles spilled 16 GB, and the chain 0.9 GB | Each piece preallocated the table of the whole scan, 256 of the 465 MB that a query may use |
| In the day, stages that pull rows waited for them during 80 to 88% of their task time | The fixed rate of exchanges. The transport now bounds the bytes in flight instead |
| Most tasks had one thread in the day | Long queries got half of the cores, and a waiting task kept its share |
| The busiest node ran a ninth to a twelfth of a scan stage, of 42 nodes | A kind of subjects is one run of ranges: see [stripes](subject-stripes.md) |
| The first run of each shape took 0.5 to 1 s more | The warm-up ran no stage |

## Changes

| Change | Reason |
|---|---|
| A scan of one predicate marks its rows in a bitmap, and decodes only those (`RowSelection`) | It had listed the rows and gathered each value by a select |
| A lookup merges with such a scan up to 192 statements per key, and matches dense keys by their offsets (`MergingReader`, `OffsetIndex`) | A seek per key costs more than skipping the other predicates |
| A task partitions its whole input by key range before its lookups (`KeyRangeBuffer`) | Each page of input was sorted alone, so the keys of a batch were too sparse to merge. Input above a quarter of the heap limit is processed in waves, which more pieces should prevent |
| A scan stage with an oversized table is split by the table's senders (`Division.BY_TABLE`) | It repeats the scan, which is cheaper than a spill. Only inner joins outside nested operators qualify |
| A bitmap of the edges' hashes precedes the lookup that closes a cycle (`EdgeFilter`) | Few candidates match. About 15% of the last stage of the triangles |
| Exchanged columns may have a dictionary or a stride, in blocks up to four times larger | The star's decimals take 13 instead of 26 bits |
| No partial grouping if a sample shows evenly spread keys that it would reduce less than threefold | It only copied the rows |
| Small groupings aggregate by batch, and anchored patterns use the ASCII automaton | Profiles of the star and of the string filter |
| Long queries may use all cores, and a waiting task gives up its share | On the bare network, busy cores raised the p99 only from 7 to 13 ms |
| A task that takes eight times the longest finished one plus 2 s is always repeated | With two of three nodes blocked, the limit of a sixth had left their pieces unfinished |
| The warm-up runs eight joins in stages | The first three large joins took 2.4 instead of 6.4 extra CPU seconds (two starts each) |

## Measurements

Six local nodes without replicas, `generate --compact` with 120 million triples, warm, on a machine with a load average of 50 to 270. CPU seconds per query; all builds gave equal answers.
**The last column has all six nodes in one JVM, which shares the compiled code and so overstates the gain.** The middle one lacks the changes from the strides on.

| Shape | Before, six JVMs, two starts | First changes, six JVMs | All but `EdgeFilter`, one JVM |
|---|---|---|---|
| `large-star` | 2.3, 3.2 | 2.0 | 1.25 |
| `large-chain` | 3.2, 3.75 | 2.5 | 1.6 |
| `large-subqueries` | 2.1, 2.3 | 1.7 | 1.14 |
| `large-text` | 4.8 | 4.1 | 3.25 |
| `large-top-k` | 0.7, 0.8 | 0.37 | 0.32 |
| `large-negation` | 0.35 | 0.31 | 0.22 |
| `large-triangles` | 6.0, 6.3 | 4.6 | 3.6 |

### At full size

One run of 2a98c031, which lacks `EdgeFilter`, with 12 billion triples and no wrong answer. The earlier run had 10 billion. **Both targets are still missed:** 3.0 s alone against 0.8, with 63% of the cores idle, and 5.7 s in the day against 2.

| Shape | Alone, s | CPU s ÷ cores | Busiest node ÷ mean | Median in the day, s |
|---|---|---|---|---|
| `large-star` | 4.0 | 1.6 | 1.8 | 6.4 |
| `large-chain` | 4.5 | 1.6 | 1.5 | 8.4 |
| `large-subqueries` | 1.5 | 0.6 | 1.7 | 3.6 |
| `large-text` | 3.3 | 1.6 | 1.6 | 7.4 |
| `large-top-k` | 1.4 | 0.4 | 2.4 | 2.2 |
| `large-negation` | 1.0 | 0.4 | 1.8 | 2.8 |
| `large-triangles` | 8.5 | 2.7 | 2.4 | 21.1 |
| `large-result` | 5.3 | 0.9 | 1.7 | 5.9 |

- The triangles closed by a hash table of all citations, which took 5.3 s and spilled 5 GB. The model had rated it about equal to a lookup. It now counts `EdgeFilter`, which changed only this plan in a scaled-down model.
- During the load, two overlapping triangles took 45 and 49 s. About nine nodes hold the citations. They used 7.3 of their 8 cores, of which stages got under 3, while other nodes used about half.
- In two later days on that cluster, after an outage and with fuller disks, **the triangles had medians of 57 and 60 s, with timeouts.** With the lookup, which spills no table, such a day had a median of 21 s and no timeout.
- **One `large-subqueries` took 56 s, for an unknown reason.** It ended within a second of the load. A reserved node had delegated it, probably to one of those nine. Slow queries now log their stages.
  That delegate also polled no node, so it cannot have known which ones were reserved.
- The star's last stage waits for its 3.9 GB during three quarters of its task time.

### One node against DuckDB

50 million triples, four threads, warm, CPU seconds as medians of three (DuckDB: five) runs. DuckDB has one sorted table per predicate, with integer keys and inline values. One value of each answer was compared.
**The target of half of DuckDB's time is missed: it is 0.7 times.** One node runs no stages, so most of the changes do not apply.

| Shape | Before | After, two starts | DuckDB, two starts |
|---|---|---|---|
| `large-star` | 1.03 | 0.96, 1.03 | 1.82, 1.58 |
| `large-chain` | 0.43 | 0.39, 0.43 | 0.65, 0.59 |
| `large-subqueries` | 0.32 | 0.27, 0.36 | 0.43, 0.38 |
| `large-text` | 1.45 | 1.03, 1.14 | 0.34, 0.30 |
| `large-top-k` | 0.082 | 0.074, 0.084 | 0.112, 0.100 |
| `large-negation` | 0.038 | 0.032, 0.037 | 0.097, 0.094 |
| `large-triangles` | 0.77 | 0.66, 0.68 | 1.67, 1.53 |
| Geometric mean | 0.34 | 0.29, 0.33 | 0.44, 0.40 |

The second start after the changes ran under a profiler. Scans of all predicates are unchanged, so they remain [1.7 times slower](compact-blocks.md#result) than without compact blocks.

## Failures

- **A discount for merged lookups in the join order** turned the triangles into a self-join of the outgoing edges. That had 19.9 million rows instead of the estimated 8, and was slower. It was reverted.
- The planted errors (a split table under a nested join or a grouping, a lost wave, a wrong edge hash) each failed a test of `AdaptiveStagesTest` or `CyclicJoinTest`.

## Remaining, by expected gain

The gains are estimates from profiles.

1. **Placement.** The busiest node still has 1.5 to 2.4 times the mean. Stripes even that out, but cost short queries messages, so they are off.
2. **Triangles, twofold.** A signature of the first paper's edges in each row would drop most candidates before their exchange. It needs a spare column, so the logical plan must provide it.
3. **The star, 1.7 times.** Its assays would fit a broadcast table indexed by their dense IDs. A table that just misses the heap limit would then be much slower than one that fits.
4. **A star's predicates in one pass**: 1.6 times on the scans alone.
5. **String filters.** The profile is flat: decoding the lexicon has 31%, the interpreter 25% and the regular expression 8%.
6. **Overlapping stages**: 5 to 12%. Waves would rebuild the tables and thin out the sorted lookups.
7. **A spooled subplan runs on one node**, as in `bif:contains` searches with several consumers. The output of a stage can be read by only one other stage.
