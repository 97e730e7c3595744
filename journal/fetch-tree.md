# The fetch tree

## Problem

A query with d dependent lookups needs d + 1 one-way hops between the nodes. At 12 billion triples it took 2.6 rounds and 7.1 calls. [Forwarded lookups](forwarded-lookups.md) followed the join order,
only a step's sole replica could forward, an unknown constant took a round of its own, and one late reply ended all forwarding of its query.

## Design

`QueryTrees` derives trees from the triple patterns, breadth-first from the constants and before planning. A tree only fills the query's `StarCache`; the operators read whatever is missing, so a wrong tree costs time and no answer.

| Part | Rule |
|---|---|
| Roots | Every constant subject and VALUES list. For the parts that these do not reach, one constant object: a resource before a literal, and a class only in a union |
| Groups | A tree enters OPTIONAL and EXISTS but does not leave them, never crosses from one branch of a union to another, and ends at a subquery's LIMIT if that is under 20 |
| Filters | A node's branches are followed only if it has the required predicates, constants and ranges of inline values |
| Width | The replicas of a level forward only if they are at most two. Otherwise they return their next tasks, which the coordinator merges and sends for all branches at once |
| Constants | The lexicon's replica returns the ID and forwards the tree |
| The coordinator's own keys | It gets their task like any replica, so their subtree does not wait for the join order |
| Hedges | The coordinator's tasks are ordinary hedged calls. An announcement repeats a forwarded task with its subtree, and the coordinator calls another replica with it if the reply is late or a refusal |
| Hubs | A single prefix returns its first page, from which the operator continues |

## Width

599 queries of `bench` with random join trees ran with `explain=analyze` on 14 nodes with one replica each, 3 million triples and cached constants. Rounds; calls per query, without hedges. Each build had a load of its own,
which moves the rounds by up to 0.05.

| Who forwards | Rounds | Calls |
|---|---|---|
| Before: a step's sole replica, along the plan | 2.25 | 4.95 |
| Tasks divide 8 messages per level (ccb35807) | 1.86 | 5.88 |
| The replicas of a level of 1 | 1.90 | 5.09 |
| **Of up to 2** | **1.82** | **5.36** |
| Of up to 3; 6 | 1.80; 1.77 | 5.50; 5.93 |
| All | 1.75 | 6.43 |

The budget of messages was the plan, and it lost on both counts. Some replicas of a level stayed within their share and others did not, so the query paid for their messages and for the coordinator's round too. It also stopped a sole replica, whose
messages the coordinator would have sent anyway. With limits of 2, 4, 8, 16 and 32 messages and unknown constants, it took 2.29, 2.13, 1.99, 1.93 and 1.93 rounds for 6.6, 6.7, 6.9, 7.4 and 7.7 calls.
Following 512 nodes in place of 256 cut the p99 from 4.5 rounds to 4 with no more calls; 1,024 gained nothing further.

## Results

The same cluster in one process on four shared cores, with a 20 ms round trip, no copies, 100 queries/s and 40 commits/s, and every answer checked. Runs of 20 s after 40 s of warm-up. Calls include hedges, but no statistics.

| | Rounds | Calls | p50, ms | p99, ms |
|---|---|---|---|---|
| 0.5.0, whose snapshot takes a further round and hides the constants | 2.4 | 5.5 | 79, 79 | 203, 207 |
| [Validation by key](validation-by-key.md) alone | 2.8 | 5.8 | | |
| With the tree, in two builds | 2.1 | 6.2 to 6.5 | 46, 47, 47 | 155, 183, 136 |
| Opaque IRIs: 0.5.0; now. Other work spoilt the times | 2.6 and the snapshot; 2.5 | 8.1; 9.7 | | |

**The goals of 1.6 rounds, 4 calls and a p99 of 100 ms were missed.** They came from shallower trees. These have 2.7 edges on average and 40% start from an unknown constant; even unlimited forwarding takes 1.75 rounds with known constants, and
merging all keys takes 5 calls. The slowest 1% take four rounds or more, which is 80 ms before any work. The tree does not reduce the calls: it adds an eighth, for a quarter fewer rounds.

With 12 billion triples on 48 machines (7bdd6a61, before stored terms), a query took 3.0 rounds and 9.7 calls: 1.6 rounds for statements, 0.66 for terms and 0.66 for constants. Its p50 was 14 ms beside commits and 19.6 in the working day.
For 0.3 rounds the constants did not start their trees, which 14 nodes did not reproduce. One cause may be that any read copy on the node disabled that, which is corrected but not measured.
Another may be accessions such as `QROQHD6`, each of which has an IRI template of its own.

Lost and duplicated messages are forced in `RemoteReadTest`. `tests/history` on six nodes with restricted users, and with late, repeated and lost tasks, found no wrong answer. A cluster of 0.5.0 and 0.6.0 nodes gave none either.

## What remains

| Idea | Expected gain |
|---|---|
| Forward minted object IRIs of the result to the lexicon | Half of the decoding rounds, which with stored terms are 0.07 here and 0.25 with `generate --compact`, for unmerged and uncached calls |
| Start a tree from an IRI whose template is unknown | Half a round for those. The template's replica would compute the ID |
| Choose between constant objects with the node's statistics | The first resource wins now. If the planner prefers another, the first tree is wasted |
| Tell the planner what the tree has fetched | It may still scan a small predicate into a hash table, for 1 to 3 rounds, in about 1% of these queries |
| Charge cached stars to the query's account | They are only bounded now, at 65,536 rows |
