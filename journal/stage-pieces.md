# Stages in pieces

## Problem

With 12 billion triples on 48 machines, a large join took ten times its CPU time divided by the cores. Each node had one task per stage, whose share was fixed
beforehand, and a seventh of the machines got under half of their CPU time. A backup started only once three quarters of the tasks had ended, and repeated a whole share.
One exchange hashed a key with four values, and a query that timed out returned no profile.

## Design

A stage has partitions, and the coordinator forms pieces from them: small ones are merged and large ones split by their senders, by their exact sizes. A task runs one piece.
A node has two tasks, and gets the next piece when one ends. A piece has one output, that of its first task to finish, so no combination of tasks can count a row twice.

| Option | Outcome |
|---|---|
| One long task per node, whose threads claim pieces from the coordinator | Not built. It keeps one partial aggregate per node, but a paused node delays all its finished pieces, and a partitioned table cannot follow its rows |
| Tasks of several pieces, large at first | Not built. A slow node's first task then needs a partial repeat, which is the rule that gave wrong answers in 0.4.0 |
| One piece per task (chosen) | The costs of a task must be small, so the following were needed |

| Cost of many tasks | Remedy |
|---|---|
| Each would pull and build the broadcast tables | `SharedStage` has them, with the terms and the steps. A cancelled task stops like a LIMIT, since a failure would spread to the tables that it is helping to build |
| Each output would be a source for each receiver | One call reads all of a node's outputs for a piece |
| A buffer and a spill file per destination | `BlockBuffer` has chunks for all destinations, and an index |
| The coordinator handles 0.65 ms per call, one at a time | A piece has at least five times its fixed costs, in which that call counts once per node. At most 12 per node serve the balance |
| A partial grouping returns its keys once per piece | That is part of the fixed costs |
| Repeats take cores from other queries | At most a sixth of the pieces is repeated, and the loser is cancelled |

Pieces also bound memory: a stage gets as many as its divided hash tables need, up to 64 per node. That mattered more than the balance, because building a table in spill files takes about 1,000 ns per row instead of 32.
The planner had charged a factor of 8 for that. It now charges 30, adds up the whole tables of a stage, and sizes exchanged tables exactly.

The partitions of an exchange are fixed before its size is known. If those of a hash exchange prove too large for the heap, up to 16 pieces each pull a whole partition and keep a share of its keys.
That multiplies the traffic only when needed, whereas more partitions from the start would make all blocks smaller. Its gain was calculated, not measured.

The coordinator samples the objects of large patterns, and routes by the key whose most frequent value is rarest. A grouping no longer relies on a partitioning by a key with a frequent value.
`NodeWeights`, the weighted buckets and the fixed nodes of slices are deleted. So a node no longer scans the same part of its read copy in each run; the effect on the page cache was not measured.

## Measurements

In `StageSimulationTest`, 12 nodes need 100 ms for a stage, and two are five times slower: 500 ms without replicas, about 250 with one piece per node, and under 185 with four. The limit is 115.

Twelve local nodes with 50 million triples, 2 GB and two cores each, no copies and a round trip of 3 ms. The machine's load was 50 to 290 on 32 cores, so times are omitted.
CPU time is that of the query threads, the median of three runs in one start of each build. Bytes are those on the loopback interface. All 36 queries had equal answers.

| Query | CPU s: 0.5.0; pieces | MB | Cause |
|---|---|---|---|
| Triangles of 3.4 million citations | 17.2; 2.9 | 41; 34 | No broadcast table spills |
| Triangles of 1.2 million interactions | 5.0; 1.3 | 24; 19 | The same |
| Two citation hops, distinct | 3.8; 4.1 | 36; 43 | Smaller blocks |
| Distinct objects per predicate | 2.6; 3.0 | 14; 18 | The same |
| `large-star`, in 52 pieces | 0.94; 1.19, and 1.04; 1.07 in another pair | 1.2; 1.5 | |
| `large-subqueries` | 0.62; 0.69 | 5.6; 5.2 | One exchange fewer, and none by the key with four values |
| Geometric mean of 16 | 1.34; 1.19 | 9.2; 10.0 | |

So **pieces cost about a tenth more CPU time and bytes where nothing spilled.** With two nodes paused two thirds of the time, eight queries kept 0.70 of their rate before and 0.78 after
(four alternating rounds, one start each). On a machine that busy, a paused node loses less than it would on cores of its own, so neither figure says much.
A later build kept 0.53 at cluster version 5, which names no slow nodes, and 1.05 at version 6 once slow nodes took over no pieces. They may still have counted as slow in the rounds without pauses.

The first version ran on 48 machines with a billion triples. The eight shapes took 0.78 s alone and 1.0 s in the working day, as geometric means, with 5% of the tasks cancelled and no failed attempt.
That is still 8 to 10 times their CPU time divided by the cores, and **the busiest node had 1.9 to 8 times the mean**. There is no run of 0.5.0 at that size.

### At full size

One run of 7bdd6a61 with 12 billion triples, while the text index was still being built. The graph and the queries are those of `bench`, so the earlier 4.0 and 10.5 s do not compare.
**Both targets are missed:** 4.4 s alone against 0.8, and 12.6 s in the working day against 2, where all four runs of the triangles timed out.

| Shape | First run alone, s | Busiest node ÷ mean | Median in the day, s |
|---|---|---|---|
| `large-star` | 11.3 | 2.1 | 17.7 |
| `large-chain` | 5.5 | 1.8 | 31.9 |
| `large-subqueries` | 1.9 | 1.7 | 12.5 |
| `large-text` | 3.5 | 1.7 | 19.3 |
| `large-triangles` | 22.8 | 3.4 | Over 60 |

- In three hash stages on all 42 nodes, the last node ended at 1.04 to 1.18 times the mean. In most stages on the owners it was 2 to 5 times, which counts groups with few of the subjects.
- The star joined its assays in the middle, so 824 million rows were exchanged twice, and the second table took 4.3 of 6.3 s. The join order had assumed a broadcast. It now excludes those that the heap cannot hold, and charges large lookups by object for their few senders.
  With fixed costs and memory divided by 240, that changed 5 of 36 plans. The star is exchanged once, but the stage model rates it 11% and `union-of-joins` 45% slower than before, and three others 5 to 17% faster. None of them was timed. `ExchangeCostTest` covers the two rules.
- Nodes spilled up to 2.6 GB alone and 5.3 GB in the day, judging by their free space. The last join of the triangles took 900 ns per table row, so a row now counts as 256 bytes instead of 128; that was not timed either.
  One task asked for a spill file of 6.5 GB, for an unknown reason.
- In the day, stages used 52 cores while 42% of all were idle, and no sender averaged over 40% of its exchange rate. Most tasks had one thread: a task that waits for pages keeps its part of the core budget.

## Failures and wrong guesses

- **Deferring the ties of a top-k** (274217a6) saved no call. The 29,000 calls for terms in a first run came from a SUM over non-canonical integers.
- **One `large-star` of that day took 29 s.** Nine nodes each wrote 3 GB of spill files. Each task derived its own steps if another fragment had displaced the cached one, and so built the broadcast table again. That is the likely cause; the stage is now derived once per node.
- **Reading a star's predicates in one pass** would gain little: storage had 11% of the query threads' samples over all shapes, and 24% in `large-star`, of which one pass would save about half. The pairs of its merge joins had 20%, so those got a path for distinct keys. Its gain was not measured alone.
- A planted acceptance of the second result of a piece failed 14 simulation tests and all of `AdaptiveStagesTest`. Forced stages repeat every piece in a third of the cases, so the differential tests race tasks too.
- Negative times in analyzed plans came from deferred work: a step subtracted the time of its successors without having counted the task in which they ran.

## Remaining

[The costs of large joins](large-join-costs.md) continues this entry, with the causes of the spills and of the slow working day.

- The join order should use the costs of `JoinCosts`, which knows the nodes of each pattern and merge joins, in place of `ExchangeCost`.
- **Overlapping stages.** A piece of a splittable stage could start once some senders have ended. A divided table would be built once per wave unless its node kept it, and a grouping needs all rows.
  The pieces of a stage would no longer be fixed at its start, which the recomputation of lost rows assumes.
- **Filters from build sides**, as a broadcast of only the keys. They would gain for tables of 5 to 20 million rows that match few rows of an exchanged scan, which none of the eight shapes has.
