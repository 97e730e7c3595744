# Stages that adapt to the cluster and to their rows

## Problem

On 24 machines with 250 million triples, the analytic shapes had a geometric mean of 235 ms alone and 875 ms in the working day. Two billion triples
on 200 machines are the same rows per node, so the question was what stops growing with the cluster. We ran 24 nodes in one process with 10 million triples and no copies,
and let the stage planner assume 200 nodes, with its fixed costs and row limits divided by 200. Rows in this table are multiplied by 200. Nothing here ran on 200 machines.

| Shape | Plan | Cause |
|---|---|---|
| `promiscuity-histogram` | 55 million rows go to the 3 to 6 owners of the assays, and leave them again | Each join took its own cheapest method |
| `ontology-branch-members` | 15 million rows are looked up on the 3 owners of the genes | A path is estimated at 145 rows, at any size of the graph |
| `papers-by-country` | 61 million rows are exchanged to meet 430,000 | Three owners cannot broadcast to many nodes |
| `busiest-journals` | 27 million rows are exchanged without partial groups | The estimate assumed 200 senders instead of the owners |
| Several `COUNT(DISTINCT)` in four groups | 129 million rows go to four nodes | Only one argument could be routed |
| A UNION of filtered scans; a scan after an aggregate | Each runs on the owners of a predicate, or on the coordinator | Branches could not exchange rows, and a gather ended the fragment |

## Limits at 200 nodes

Calculated from 0.6 ms per call and 7 ns per byte at each end. A node owns 10 million statements of SPO, so the largest shapes send 5 to 15 MB per owner, to about 100 receivers.
That is 50 to 150 kB per pair of nodes: one page. The sender's 100 calls cost 30 ms, its bytes 35 to 100 ms, and each scan by subject 60 ms, of one core.

| Option | Outcome |
|---|---|
| Start all stages together, and push batches with credits | Not built. A stream would have one message, and smaller ones add calls. It saves a round of 3 ms per stage, and gives up the exact sizes and stored outputs that the four options below need. It may pay where a node has far more rows |
| Bloom filters from build sides | Not built. A filter must be much smaller than the 5 to 15 MB of a sender, so it holds at most about 3 million keys, and up to about a million the table itself is broadcast. Between those sizes it would gain |
| Compare whole fragments | Chosen. Each decision is tried with each option and completed greedily, for up to 100 passes. Other nodes get the list of decisions, so they need neither the search nor the coordinator's measurements |
| Plan again after a stage of unexpected size | Chosen. A stage is identified by its operations, so the new fragment keeps those that have started. The join order stays |
| Split a large partition by its senders | Chosen. The sizes are known before its task starts, and no key needs to be found. It cannot split one sender's rows, or the keys of a grouping |
| Compute a lost node's rows again | Chosen. It repeats one task of each earlier stage and the tasks that were pulling. That saves CPU rather than time, since those tasks still run one after another. Others may have consumed a part of the lost output, so only repeatable stages qualify |
| Interleave the SPO ranges of each kind over the replica groups | Tried, below. Not kept |
| Stripes of each predicate on all nodes | Not built. They are the only option that spreads a kind which fits one range |

A broadcast may now pass through a hash exchange, which adds senders. `OwnerPlacer` and `SlicePlacer` became one: it cuts the keys of each set of holders at samples, and complete copies are a single set.

## Measurements

`benchmarks/profile_stages.py` divides the processed rows of all nodes by those of each stage's busiest node. That bounds the speedup over one node, and does not depend on the machine's load.
Geometric means of the 20 queries of `large-joins.txt`, with 10 million triples, no copies, fixed costs divided by 25 and equal weights, one run each:

| SPO ranges | 4 nodes | 16 nodes | Ratio | Rounds of `query.read` per short query on 16 |
|---|---|---|---|---|
| In runs, as the balancer places them | 3.12 | 5.37 | 1.7 | 1.58 |
| Interleaved | 3.39 | 6.84 | 2.0 | 1.75 |

The target was a ratio of 3. Stages on hashed rows reach 13 on 15 workers, but trials, genes and assays are each 2 to 3% of the statements, which is one range and three nodes
at either size. To interleave, `MovePlanner` moved single SPO ranges, preferably from the middle of a run to a group without a neighbour. It costs every short query, and at 200 nodes it would also triple the senders' calls.
The coordinator processed under 1% of the rows of each query in the last profile, on 48 nodes. Its CPU for calls was not measured.

Timed on an idle machine by `benchmarks/stage-scaling.sh`, with 40 million triples, one core per node and no copies; geometric means in ms of three alternating runs, each after only 27 s of warm-up:

| | 4 nodes | 16 nodes | Ratio |
|---|---|---|---|
| 878b7098 | 264; 213; 258 | 165; 148; 179 | 1.6; 1.4; 1.4 |
| 555d11de | 103; 94; 92 | 126; 106; 86 | 0.8; 0.9; 1.1 |

Both sizes became faster, but **16 nodes are now no faster than 4**, where each node has three quarters of the data. So the counts of rows overstate the speedup.

The search, the new costs and the replanning were judged by their plans, and not timed one by one. The 115 queries of `analyst-queries.txt` and `bench` had the same answers before and after.

| Change | Measure | Before; after |
|---|---|---|
| Selecting a predicate compares packed codes, a word at a time. Selecting and gathering were 29% of the stages' CPU in the working day | Selection, ns per row of a block with 5 predicates | 1.75; 0.36 |
| `Unpivot` for several distinct counts | Nodes that count, of 21 | 4; 20 |
| Stages continue after a subquery with LIMIT | The coordinator's share of the rows of `after-top-subquery` | 95%; 0% |

On six processes with 4 million triples and `--distributed-queries always`, three clients ran 2,100 queries while three nodes were paused for 3 s in turn and one was killed (one run).
None failed or was wrong, and the longest stall was 1.3 s.

## Paths from many sources

The three slow queries of earlier tests were not kept, so we generated 24 for 300,000 statements and five nodes. Three of them were 4 to 10 times slower than on one node.

| Cause | Change |
|---|---|
| On remote data, a batch was never divided among threads, and 194 sources are one batch | A stage divides it into parts of about a millisecond |
| One node had all sources | A hash exchange may spread them first |
| Both ends of a `*` path counted as computed, so 6 million rows travelled as 241 MB of text | They are stored terms if the source is one. From a constant, only that constant travels as text |

| Query, ms (single runs on a busy machine, all three changes) | One node | Five, before | Five, after |
|---|---|---|---|
| `(dct:creator/^dct:creator)*` from 194 papers | 1,181 | 4,643 | 900 |
| The same with `+`, and a join | 666 | 4,308 | 817 |
| A negated property set under `*`, between two sets of papers | 2,583 | 16,335 | 2,817 |

## Failures and wrong guesses

- **The search broadcast two tables that did not fit a task's memory**, and `country-pairs` took 4 s instead of 0.4. Such a table now costs eight times as much.
- **Samples of SPO alone missed small kinds**, so one replica of three did all their work. Samples of the scanned predicate now tell where its subjects are.
- **Cutting each set of replicas by itself overloaded nodes in several sets**, as on 4 or 16 nodes. Their shares are now balanced together.
- **`DistributedQueryTest` failed at random**, because SPO and POS together are a fair share of one of five nodes. If its coordinator got both, it rightly used no stages.
- With 48 nodes in one process, first queries took up to 11 s. A thread dump showed stage threads, which have a low priority, loading classes on saturated cores.

## Remaining, by expected gain

1. Stripes, for kinds of subjects that are on few nodes.
2. One scan for all patterns of a star. Each now copies and verifies the same blocks.
3. Cancelling the loser of a backup, and the stages that a new plan drops. They run until they end or their query does.
4. A sort without a limit, and the decoding of results, still run on the coordinator. One source's path search runs on one node.
5. Only the first join inside OPTIONAL or EXISTS, or in a UNION that follows other patterns, can move rows.
