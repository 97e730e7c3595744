# Checking a load before it is published

## Problem

A truncated file replaced a whole graph, and nobody could look at a release before all users saw it. [The guide](../docs/releases.md) shows what was built.

## Counts and the guard

They read the sealed runs on the replicas, after the merge and before the submission. So they do not depend on how a loader computes its difference, and the loader sends nothing more.
A replacement's runs hold only its net difference, so the cost follows the change. The size of a graph is read only if its retractions could exceed the limit.

## A hold

| Option | Assessment |
|---|---|
| The loader stays connected, and keeps the load alive | Ends with the loader or its node |
| Load into a hidden graph, and rename it | The graph is part of every key, so publishing would rewrite all rows |
| **A log record marks the sealed load as held** | Seals are already durable on a majority. Any node can publish from the record |

The record has the spans, the base snapshot, the policy and the assertions, but no receipts: the publishing node asks the replicas for their seals again.
An ordinary abort leaves a hold alone, since a loader that gives up can send it after the user has been told of the hold. The watermark stays at the base, because a replacement's rows are a difference from it.
A dry run is a hold that cannot be published, and `load --assert` holds, checks and publishes.

## Previews

| Option | Assessment |
|---|---|
| Add the run to the store at the snapshot's timestamp | Ties with commits, and with versions that a compaction has raised |
| Encode the load in the snapshot's number | Every cache and comparison of positions would have to know |
| Read at the load's base | Hides later commits to other graphs, which assertions join with |
| **A cursor merges the run into the current snapshot** | The request names the load. Ordinary reads do not change |

A replica serves a preview only where its seal is complete. Previews use no read copies, stages or cached statistics, all of which describe committed data.

## Measurements

One run with 10 million triples in one graph, on six nodes of an overloaded machine. Times include the start of the command.

| Command | 1% changed | All changed |
|---|---|---|
| `load --replace`, with the guard | 16.3 s | |
| The same with `--max-retracted 100%`; `2%` | 14.4; 21.3 s | |
| `held changes` | 1.3 s | 11.9 s |
| `held publish`, with counts | 1.2 s | 12.2 s |
| A count of the graph: preview; snapshot | 0.37; 0.05 s | 0.33 s |
| A join; an anti-join: preview; snapshot | 0.20; 0.21 s, and 1.3; 0.25 s | |

The simulation holds, previews, publishes and abandons loads. Of 24 seeds, 8 found a preview that ignores an incomplete seal, and 4 a watermark that passes a hold.

## Limits

- Without stages, a preview's large join runs on one node. Nothing has run above 20 million triples.
- A hold expires by the cluster's clock, so a forward jump of most voters' clocks ends it early.
- Dry runs and `held check` do not validate shapes; the publication does.
- A held replacement of an empty graph only adds, so it keeps statements that others add meanwhile.
- `PUT /data` has dry runs, but no guard and no hold.
