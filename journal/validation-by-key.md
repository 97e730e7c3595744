# Validating a query by its keys

## Problem

A query must see every commit that was acknowledged before it arrived, so it needs one round trip to the voters. [Speculation by predicate](speculative-queries.md#under-commits) hid that only for a shape
that had run before and whose predicates nobody was changing. Beside commits, 65 to 72% of the queries waited for their snapshot, and 99% if no shape repeated. Any new instance of a class disabled it for all type patterns.

Four nested mechanisms could each repeat a query: the prediction of grants, the speculation, the run on a holder, and the retry after a damaged file.

## Design

Each batch of the log has a `ChangeSummary`: the changed predicates, and a sorted 32-bit hash for each changed (subject, predicate), (object, predicate), graph and minted term. A node keeps the last batches.
`QueryCoordinator` runs a query at S, the newest issued snapshot that its node has applied, and tests its reads against the batches of (S, T] once the voters have named T. No clock is involved.

| Question | Choice | Rejected |
|---|---|---|
| Where a node keeps the hashes | The batches as they arrive. That costs the apply loop nothing, and the window is exactly (S, T] | A table of last positions by slot. At 100,000 keys/s, a window of 50 ms fills 2% of 2^18 slots, so most queries with 50 lookups would collide |
| A variable predicate | The high 24 bits depend on the node alone, so one binary search covers all its predicates | A second hash per node, for twice the bytes |
| An absent constant | The hashes of minted terms and templates. Staged terms of a load count as any term | Treating it as a wildcard: `FILTER(?x != "absent")` would depend on all predicates of its query. Looking it up again at T: one more round |
| Recording | Prefixes are appended to an array. They are read only if a triple pattern of the query may have changed | The hash sets that updates used |
| A large query | It waits for T once it has an expensive plan, stages, 8,192 lookups or output that cannot be withheld, and is validated for its triple patterns | Validating at its end, which could double seconds of work |
| Which S | The newest one. It was acknowledged or committed, so most replicas have it before a read arrives | One that is 60 to 120 ms old, which triples the window |
| Holders of profiles | They return their reads, and the sender validates them | Their own index of changes, which is deleted |

If the node's log has not reached T after the hedge delay of reads, it asks a follower for the missing summaries, with one call at a time for all its queries.

A load, a gap in the log, more than 4,096 keys in a batch and 100 ms without the summaries make the window coarser or unknown, and never wrong. Until version 6 is active, batches have only predicates.

## Results

| Measure | Result |
|---|---|
| Queries that ran twice: 14 nodes, a 20 ms round trip, 4,000 shapes, 40 commits/s that change every predicate | 0.03 to 1.1% in 16 runs |
| Queries whose wait for the voters and the log was hidden: 48 machines, 1 billion triples, 4,000 queries/s and 2,000 commits/s | 91 to 96% |
| The keys on the wire at 2,000 commits/s | 2.3 kB per node and round, which is most of the filtered log's bytes and no further message |
| 3 nodes in one process, 1,000 queries/s and 100 commits/s, all of 0.6.0 against 0.5.0: CPU time per query; p50. Two runs each | 1.08, 1.02 against 1.12, 1.06 ms; 1.3, 1.2 against 2.2, 1.6 ms |

The gain in latency by itself is one round for the queries that waited before. Its timed run was spoilt by other work on the machine: p50 was 76 ms, against 79 for 0.5.0 in a calmer run. An unknown constant used to be
looked up during the snapshot's round and now is on the critical path, which takes back 0.4 rounds, or 0.9 with opaque IRIs. [The fetch tree](fetch-tree.md) has the combined figures.

## Planted faults

`CompleteChangeWindows` compares the window of every snapshot of the simulation with the model: all 16 patterns of each changed statement, and each minted term.

| Fault | Found by |
|---|---|
| Summaries omit retractions; a load; staged terms; logged terms | The simulation, each in 4 of 4 seeds |
| The window omits a batch that starts before S | 3 of 4 seeds |
| The node validates before its log has reached T | 2 of 4 seeds |
| A voter's answer omits its first entry | 1 of 4 seeds |
| The validation always passes; only a query's first lookup is recorded; S is reported | `tests/history` in 25 s, with 8, 1 and 136 violations |
| An absent constant counts as still absent | **Missed** by `tests/history` in 25 s. `QueryCoordinatorTest` finds it |

## What remains

- A second run fetches everything again. It could keep the stars whose keys are not in the window, and the first run could stop when the voters' answer shows a conflict. Both matter only while second runs are near 1% of the queries.
- A query that uses the text index or stages depends on whole predicates, so beside commits it usually waits for T.
- The keys could be left out for dedicated nodes, and delta-coded for a quarter less.
- `InferenceCompiler` still has its own guarded run for a cached schema. It seldom waits now, because the summaries confirm the schema without a call, so it could be deleted.
