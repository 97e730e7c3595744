# Permissions per graph

**Problem.** A role applied to the whole store, so data with different audiences needed separate clusters. The goal: a
restricted user gets the answers of a store with only that user's graphs, a revocation holds on every node once it is
acknowledged, and a query costs at most 5% more CPU time. [The manual](../docs/permissions.md) has the result.

## Where reads are filtered

| Option | Assessment |
|---|---|
| Intersect the grants with the dataset's `GraphSet` | The first plan; not built. A prefix must be expanded to a list of IDs, which has millions of entries for nanopublications and changes with every commit. A listed graph also matches `GRAPH ?g {}` while it is empty, so answers would differ. And each operator must remember to test the set |
| Filter on the replicas | Not built. They know graphs only by ID, and copies and caches would depend on the user |
| **`RestrictedSource` around the query's source** | Chosen. It is applied in two places, `QueryEngine` and `StageSession`. Operators cannot see a hidden row, so a new one is restricted without knowing it. Plans, statistics, copies and caches stay shared. Hidden rows still cross the network |

`GraphFilter` decodes the graph IDs that a request meets, a batch at a time, and remembers 256 of them. The term cache does the
rest, so nothing needs invalidation. A replica may return one row of each run only if all graphs of the pattern are visible.

Writes are checked in `ChangeSet` and `LoadSession`, and before a ground update. A route needs its role on all graphs unless
`GrantAuthorizer` lists it. `explain` is refused and not redacted, because the join order alone reflects hidden counts.

## Leaks beside the read path

All were found by reading the code.

| Path | Leak | Fix |
|---|---|---|
| Conflicts | An update with `snapshot=` and `GRAPH ?g` would conflict with a hidden change | `StaleReadFinder` repeats its search without the graphs that prove hidden |
| Undo | A later hidden commit would be named, with its user | A first pass finds the commit's readable graphs |
| Loads | Any node resumes the load ID that a client reports, and counts the retractions of any commit | Sessions and groups belong to their user, load IDs and receipts are signed, and only the own commits are counted |
| Refusals | Naming the graph of an ID that the client sent would decode any term | That refusal has no name |
| Export | An IRI that the lexicon lacks failed before an empty graph did | Graphs fail in their order |
| Revert | "No such graph" depends on the lexicon, which has the IRIs of hidden statements | A restricted user gets an empty revert |

The order of rows and the IDs that a loader receives also leaked; [term-order.md](term-order.md) closes that.

## Replayed load messages

A tester (a model) who had not written them sent these over HTTPS to three nodes in one process (`RestrictedLoaderTest`). Nobody else has tested the fixes.

| Message | Result |
|---|---|
| Quads, samples, receipts, a session or a load of another user with equal grants; samples in place of quads | Refused |
| A publication, repeated after a retraction, after a restart of each node in turn and of all | The first timestamp, and no commit |
| Duplicated receipts; the withheld receipts of a session that retracts | Only the reported sessions commit. [Two different reports](bugs/0.4.0/new-altered-report-diverges-replicas.md) were not tried then |
| The last shard of a joined load reports empty staged data and no load, after a revocation | **The load committed to the revoked graph**, because only a reported load had its signature checked. Now refused. By the code, a validation report also followed the read grants of the group's first message, and now follows those of the last |
| Quads that another cluster with the same node key had sealed | **They committed**, with IDs that this lexicon lacked, so that queries of the graph got 503. An ID that it has would have revealed that term. Keys and signatures now depend on the cluster ID, which a restore and a recovery change. Loads and quads also depend on the timeline, for rollbacks (`LoadSignerTest`) |
| Key samples in plaintext | **Accepted**, so a user could choose where ranges split. Now refused |
| A random graph ID | 403, or 503 if it decrypts to an ID that the lexicon lacks. Neither names a term or an ID. Unchanged |

## Revocation

| Option | Assessment |
|---|---|
| Acknowledge once every node has applied the change | Not built: one stopped node would block every revocation |
| Leases, and a delayed acknowledgement | Not built. Free per request, but safety would depend on clocks, which a suspended machine breaks |
| **Confirm the rules like a snapshot** | Chosen. The request's snapshot ticket is reused, so a local query needs no further message. A lagging node asks the leader |

The leader accepts rules only with the next revision, so a delayed retry cannot bring a grant back. A write confirms its grants
again before each submission, so an upload that is held open does not outlast them. That is two snapshot rounds for a restricted write, and one more after a validation.
The request's `Deadline` carries that check to the code that opens snapshots and submits records ([why](bugs/0.4.0/075-held-request-keeps-grants.md)).

## Cost

CPU time per query in µs. Three nodes in one process, 1.05 million statements, 48 clients without pauses, and a join with 8 result
rows over the union of 102 graphs, of which one is hidden. Users alternate every 0.4 s, 21 times each. The machine was busy and single
intervals vary by up to 30%, so compare only within a row. Differences of 3% are noise. Forwarded queries and long scans were not measured.

| Version | Commits | `read` credential | Granted `*` | Granted a prefix |
|---|---|---|---|---|
| Wait for the rules, then run | None | 141.1 | 154.1 (+9%) | 159.2 (+13%) |
| | Continuous | 204.3 | 207.9 (+2%) | 213.5 (+5%) |
| Run during the confirmation | None | 126.4 | 130.9 (+4%) | 131.1 (+4%) |
| | Continuous | 214.6 | 211.5 (-1%) | 211.3 (-2%) |
| The same on 7 partitioned nodes without copies | None | 592 | 585 (-1%) | 608 (+3%) |
| | Continuous | 1,197 | 1,163 (-3%) | 1,202 (0%) |

The wrong guess was that a shared round trip makes the confirmation free. Waiting for it parked each request and ruled out
speculation on the snapshot. A query now runs under the node's applied rules (`GrantPrediction`); its result or error is withheld until
their revision is confirmed, and it runs again otherwise. A query with `SERVICE` waits first.

## Identity providers

Nimbus JOSE + JWT verifies tokens, and caches and rate-limits the keys. A token's first use is verified off the event loop, and the
result is kept for a minute. Users get the prefix `oidc/`, so that no claim can name a local user or share that user's idempotency keys.
