# Fewer rounds without copies

The links of a plan have since been replaced by [the fetch tree](fetch-tree.md).

## Problem and method

Without read copies, a short query made about 7 calls in 4 rounds after its snapshot. The goal was 4 calls and 2.5 rounds with the
snapshot. **It was missed**: queries make about 4.4 calls in 2.4 rounds, and the snapshot comes on top unless
[speculation](speculative-queries.md) hides it.

24 nodes in 8 replica groups ran in one process, with 5 million triples, `max-range-size` 1m, `cache-size` 2m and no copies.
`bench --streams interactive --traffic` sent 300 to 600 queries/s and found no wrong answer. The machine was saturated by other work, so
there are no times. Each row is one run of 8 to 15 s, and includes the rows above it. Calls; rounds per query:

| | SPO runs | Statements | Decoding | Constants |
|---|---|---|---|---|
| Before | 17 | 4.6; 2.96 | 2.07; 0.65 | 0.47; 0.35 |
| [Row terms on disk](row-terms.md), not yet complete | about 20 | 4.4; 2.99 | 0.44; 0.16 | 0.38; 0.31 |
| Complete row terms; forwarded lookups and path hints | about 20 | 4.5; 2.19 | 0.17; 0.04 | 0.38; 0.29 |
| A batch counts as one read in balancing; a new load | 10 to 13 | 3.7; 2.07 | 0.20; 0.05 | 0.39; 0.30 |
| The same with uniform keys | 13 | 3.6; 2.06 | 0.18; 0.04 | 0.59; 0.43 |

With `--opaque-iris` and uniform keys, statements went from 5.5; 3.0 to 4.5; 2.2, and decoding from 3.8; 1.03 to 0.18; 0.05. Constants
stayed at 0.9; 0.85. That build also had dedicated log voters, so 7 groups. The rounds for constants run beside the snapshot's.

## Forwarded lookups

The plan links each star to the lookups that start from its targets. A replica reads the linked stars that it serves and sends the
others to their replicas, which answer the coordinator. No operator travels: all this only fills the query's cache of stars. So the
coordinator needs no detection of completion, and a lost message costs one hedge delay, after which the query reads for itself.
Links are left out behind a LIMIT and behind filters that are expected to drop half of the keys.

Messages of different replicas to the same node cannot be merged. We therefore varied how many replicas a step may have and still forward:

| Replicas of the step | Calls | Rounds |
|---|---|---|
| 1 (chosen) | 4.4 | 2.17 |
| Up to 3 | 4.9 | 2.11 |
| Any | 5.1 | 2.11 |

We had expected 1.9 rounds from the last. The rest was not traced; candidates are the omitted links, and keys that the coordinator
stores itself. A forwarded read and its reply count as one call, and the rounds are half of the longest chain of messages.

### Faults

Every read of the simulation now starts a chain of three forwarded reads, whose replies are compared with the model. This covers `ForwardedReads`, but not the stars that the
query engine puts into them. Reading the code found that their payloads ignored the active protocol version, and that a refused history cost the reader a timeout.

| Planted fault | Two random runs | `ForwardedReadTest` |
|---|---|---|
| The replica reads its newest data | Caught | Caught |
| It does not check that it serves the range at the snapshot | Missed | Caught |
| It does not check the reader's history | Missed | Caught |

The last test also found a gap that all remote reads share, and that is **still open**. A new leader's empty entry precedes the record that names its leadership. A replica that has applied only the
former, at position p, serves snapshot p to a node that has applied a commit at p which the cluster has lost. The log should not deliver the empty entry alone.

## Adjacency

A load left SPO in 8 runs, one per group, at 3.9 statement calls. After a minute of queries, the balancer had made that 32 runs and 4.9
calls. It counted each key of a batch as one unit, so the groups with the subjects of wide steps looked hot. But a key costs under 1 µs and
a call several hundred, and spreading such keys multiplies the calls. With a batch counted as about one unit, 10 runs became 13 in
two minutes. Longer runs were not made, and nothing joins runs again. A penalty for each new run was not built, since it would also
oppose the spreading of ranges that really are hot.

## Planning and hierarchies

A new plan measured counts, samples and join sizes one after another. Now all that depend on no other share a round. Join sizes need a
sample first, so a cheap plan guesses them from the distinct objects of each predicate, and is replaced once they are measured.

In a named graph, each lookup also spent two rounds on choosing its index, and then took GSPO, which has neither stars nor paths.
That, and not planning, was most of the cost of an ancestor query. Rounds on a small taxonomy of 31 levels in a named graph:

| | Before | After |
|---|---|---|
| 30 ancestors with names, first query: all; for statistics | 47; 9 | 6; 1 |
| The same from another taxon | 37 | 2 |
| Five patterns up and down, first query: all; for statistics | 20; 12 | 2; 0 |

That taxonomy lay in one replica group. For one that does not, each node remembers the edges that it has walked, and requests the likely
ancestors at once. These hints only select keys to read at the snapshot, so they need no invalidation. A test shows one round for a
repeated walk across three groups; their gain was not measured alone.

## Other shapes

We then counted 21 shapes that `bench` lacks, on 24 nodes with a taxonomy of 31 levels in one replica group. Rounds for statements; calls, as means of 10 queries with new keys:

| Shape | Before | After | Cause |
|---|---|---|---|
| Ancestors over `(p\|q)+` | 33; 34 | 2; 2 | Only an edge of one lookup had a star. Replicas now follow all of its predicates |
| Lowest common ancestor | 16; 17 | 3.4; 3.4 | Only the preferred direction of a search had a star |
| Ancestors under `GRAPH ?g` | 3; 6 | 2; 3 | Listing graphs read whole pages. Replicas now send one row per graph |
| `DESCRIBE <s>` | 2; 4 | 1; 1 | The default and the named graphs read the same keys, and literals were looked up as subjects |
| `<s> ?p ?o . ?o ?q ?v` | 2; 4 | 2; 2.7 | Literals likewise. The keys differed between these two runs |
| Ancestors with labels; `<s> ?p ?o`; `?s ?p <o>` | 1; 1 | 1; 1 | The last also takes 0.6 rounds to decode |

The first plan with `GRAPH ?g` spent two rounds on counting graphs, which is now deferred like a join size. The predicates of a new query are looked up with its other constants, during the snapshot's round.
Branches of a `UNION` still read one after another, and a variable predicate forwards nothing.

After a late forwarded reply, the coordinator would mostly ask the same replica again, since both choose by zone, and wait a second hedge delay. Announcements now name their replica, which
then counts as lagging for half a second. That follows from the code, and its gain alone was not timed. With it, nine processes in one zone answered 300 queries/s at a round trip of 3 ms,
in runs of 10 s on a busy machine. The p99 was 26, 29 and 27 ms when healthy, 28 and 26 ms while one replica was stopped for 80 of every 100 ms, and 26 ms when it was stopped for good during the run.

## Roofline

A query with k dependent steps on other nodes needs at least (k + 1) / 2 rounds. With k = 2.96 that is 1.98, against 2.07 measured.
Under commits the snapshot adds one round, during which constants are resolved (0.03 rounds of their own), so 2.5 rounds are out of reach
for these shapes unless the first read overlaps the snapshot, or copies remove steps. At 3 ms per round trip, the client's round, the snapshot's
and 2.1 more take 12.3 ms.

Each remote step needs a call, so the floor is 3.0 against 3.7 in 8 groups. The gap grows with the groups, since wide steps reach more of them. At
2.26 ms of CPU per query and 0.65 ms per call, 4.4 calls allow 195 queries/s per core, 7.3 allowed 143, and 3.0 would allow 238.

## Not built

| Idea | Expected gain | Obstacle |
|---|---|---|
| The lexicon's replica forwards the first read | Half of the constants' round, only during speculation | The plan is chosen after the constants are known |
| One round for the estimates of an `Intersect` | One round of cyclic queries | None |
| Terms with POS rows | The decoding round of `?s :p :key` | Nearly twice the space of the row terms |

A restarted node's share of the reads now rises over 30 s. That follows from arithmetic only: among 200 nodes, each sends it less than one
read per second, and forgets its slowness in half a second.

One of 12 processes was killed at 150 queries/s, far below the peak. No query failed, and the worst 10 s had a p99 of 17.5 ms, against 15.6 for the whole run.
