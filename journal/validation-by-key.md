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
