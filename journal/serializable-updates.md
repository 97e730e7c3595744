# Serializable updates

## Problem

Only retractions were checked. Twelve racing `INSERT { ... } WHERE { FILTER NOT EXISTS { ... } }` gave 225 owners to 20 identifiers, and two `PUT`s of a new graph left both documents.
The fix must not slow `INSERT DATA` or updates of different subjects, and an update that reads much must neither starve nor stall the others.

## Where reads are recorded

A read set is a list of quad patterns with wildcards. The options below were compared by reading the code; only the last was built.

| Option | Verdict |
|---|---|
| Graphs and predicates, as for large retractions | Every conditional update of `bench` reads and writes `revision`, so all would conflict |
| The triple patterns of the algebra | No way of reading can bypass them. But `:a :p ?x . ?x :label ?l` would depend on all labels |
| Key intervals in the gateway or on the replicas | Each cache, read copy and stage is another path to cover |
| The lookups of each operator | Exact, but a new operator that forgets them fails silently |
| The algebra's patterns, intersected with the lookups that pass a decorator of `StatementSource` | Chosen |

The decorator sits where an update's own changes are overlaid, so a path around it also breaks requests of several operations. Stages and the text index do go around it. They get
their timestamp from `QueryRequest.beginUnobservedRead`, which falls back to the algebra's patterns. `SerializableUpdateTest` runs random patterns at two snapshots and requires a conflict whenever the solutions differ.

Operators skip a lookup if a constant has no ID, in at least three places. So the transaction's dictionary records each term that it did not find, as "any statement with this term", and that too is intersected with the algebra.
The commit mints those terms in its own trip through the log, as it does for retractions. A separate check of the lexicon would have been a second kind of validation, and would abort for a term that was minted for another purpose.

A wrong guess: that a two-pattern join from a constant always looks up. With statistics from a nearly empty store the plan scanned the predicate, so the read set depends on the plan.
Estimates also count the versions that a replica has not compacted. `SerializableUpdateTest` rewrote one chain of 500 statements 26 times. If only the replica of the predicate had compacted, one subject seemed to have 47 rows
and the predicate 501, so the plan scanned it, and the update conflicted as documented. A loop of that case reproduced it. Each case now has its own predicate.

## How they are checked

The leader keeps the position of the last change in seven tables of 32,768 slots, by S, SP, PO, O, PG, P and G. A pattern is unchanged if any table that it binds says so.
Scanning the commits since the snapshot would be exact, but its cost grows with the delay, and so with overload.
If the tables cannot rule out a change, the replicas compare presence at both timestamps. So adding a present statement never conflicts with a read, and neither does what a replacement has kept.

## Starvation

If commits keep changing what an update reads, then in timestamp order either it or they must wait.

| Option | Verdict |
|---|---|
| Evaluate again until it succeeds | Starves |
| Reserve the patterns for the next evaluation | Chosen for small updates. Alone, it would stall writers for a whole `COPY` of a live graph, and never let a 50 s `DROP` commit; both worked before |
| Serialize the update at its snapshot, if no commit since has read what it writes | Chosen for large updates. For all updates, it would give up timestamp order where a wait of milliseconds keeps it |
| Evaluate only the difference again | Needs incremental forms of all operators |

`ReorderWindow` has the conditions. Every snapshot still equals a serial run of the updates in it, which `ReorderWindowTest` checks by replay. A query can see a commit before a reordered update that precedes it.

Simulation of three nodes, an evaluation of 1 s, and 2,000 commits/s of which half change the predicate that it reads (`ContendedUpdateTest`):

| | Evaluations | Longest matching commit | Longest other commit |
|---|---|---|---|
| Reservation | 2 | 1,017 ms | 6 ms |
| Reordering | 1 | Under 100 ms, which the test requires | The same |

Held commits would fill the gateway's `CommitWindow` and so block the others. A commit therefore leaves the window once one that started 100 ms later has succeeded.

## What a query sees of a reordered update

Let U read at s and commit at u, and let C change those reads at c, in between. A query at a timestamp from c to u sees C without U, although U precedes C.
That is the read-only anomaly of snapshot isolation: no serial order has all three. For example, C locks a trial, a report reads it, and then U, which had checked the lock, changes it.

A third update cannot see this. If it reads what U writes and commits before u, U is not reordered; if it commits later, it is stale and may not precede U. No invariant breaks either,
since each snapshot is a serial run. A validator at commit can rely on that, if every commit declares the reads of its validation, and a new rule declares a read of all that it governs.

The anomaly cannot be removed for reads that keep changing. Queries do not wait and may name any timestamp, so the reads of U would have to hold at u. Unless U is evaluated incrementally,
they must then rest for a whole evaluation, which stalls the commits or starves U. But the first version also reordered after one change, where a second evaluation delays nobody.

| Reorder only | Verdict |
|---|---|
| Scans, and no pattern with a subject | Misses `?batch :status :open`, and starves an update that reads one hot counter |
| From the second evaluation on | Doubles each `DROP` of a live graph, and hot data excuses a lock that changes meanwhile |
| Predicates whose matches changed in two disjoint intervals | Chosen. The intervals are the halves of each validation, so hot data needs no second evaluation |

The leader checks the other, stable patterns like the reads of a small update. A large update beside hot commits now takes one validation more. In `ContendedUpdateTest`, one change of a guard beside
2,000 commits/s costs a second evaluation, and no commit takes 100 ms; before, the update preceded the change. A large `PUT` cannot be repeated, and has no stable patterns.

## Reordering is removed

After 0.4.0 the anomaly was tried on real processes, with default settings. Curators locked 20 trials a second, and a report read each one. A large update with `FILTER NOT EXISTS { ?t :locked true }` then changed 29 of the 33
trials that the report had seen locked. The locks counted as contended, so the rule of two intervals did not protect them. That is a wrong answer, and the section above shows that no reordering avoids it.

So no update is reordered any more, and `ReorderWindow` and `ContendedReads` are deleted. A large update is evaluated again under a reservation, like a small one. The sections above describe 0.4.0.

| Large update beside commits that change its reads | 0.4.0 | Now |
|---|---|---|
| Evaluation under 10 s | One evaluation; delays no commit | Two evaluations; matching commits wait for the second |
| Evaluation over 10 s | The same | Repeats until the commits pause, or gets 409 near its timeout |

An incremental evaluation of `DROP` and `CLEAR` would lift the second limit for them. It was not built.

## Many lookups

Beyond 4,096 lookups, or in stages, `DELETE WHERE { ?s :batch :b ; ?p ?o }` depended on `?s ?p ?o`. Any commit was a conflict, so the update was evaluated again while all writers waited, or, above 10 s, until its timeout.

| Option | Verdict |
|---|---|
| A Bloom filter of the subjects on the leader | Megabytes on the control loop, and its false positives still need a validation. Not built |
| Derive the subjects from the algebra: a change counts if its subject has `:batch :b` | Independent of the plan, but only for stars. Not built |
| Pull all changes since the snapshot, and filter them on the gateway | A concurrent load would pass through one node. Not built |
| Send the sorted subjects and objects to the replicas with each validation | Chosen. The leader still sees the wide pattern, so it holds all writers during the last, incremental validation |

Stages do not report their lookups. An update with such a pattern therefore runs on one node, up to an estimated 20 s.

| Entities, beside 200 unrelated commits/s | 0.5.0: the update; the others' p99 | Now, on a saturated machine, one run each |
|---|---|---|
| 400,000 | 7.2 s; 3,700 ms | 6.1 s; 120 ms |
| 1 million | 409 after 86 s | 18 s; 140 ms |

Beside 2,000 commits/s, on six processes with 34 million statements and a load average near 100, a million entities took 8.8 and 4.7 s. The others' p99 rose from 29 to 129 ms and from 62 to 148, with one hold of about 200 ms.
The search for collisions then still queued behind compactions. When those entities were the whole store, the plan scanned it, and the third evaluation held all writers for 2 to 9 s.
Disabling the switch from lookups to a hash join in such updates did not help, since the planner itself chooses the scan. It would need to know that it plans an update, and so would the plan cache.

A first run with 100,000, on cold processes, had a p99 of 932 ms. What remains: a real conflict still reserves the wide pattern, and a plan that scans the store, as with stale statistics, reads everything.

## Measurements

Four processes with `--memory 768m` on a shared, busy machine; one run each, so the times are rough.

| Case | Result |
|---|---|
| `bench`, 2,000 commits/s, a quarter with `WHERE` | No 409 in 30,000 commits; the longest took 194 ms |
| Beside that, five updates that sum the predicate that every commit changes | 27 to 386 ms each; the longest commit took 199 ms |
| Beside that, five updates that read all 500,000 statements | 132 to 617 ms each; the longest commit took 217 ms |
| 12 and 100 clients increment one counter 1,000 times | No 409; 168 and 195 commits/s; the longest took 0.47 and 0.67 s |
| `ConflictWindow.addChanges` for 25 statements, three alternating runs | 1.4 to 1.7 µs before, 2.5 to 2.8 µs after: 0.2% of a core at 2,000 commits/s |

Peak commit rate of `bench` with 150 clients, on seven nodes in one process and a saturated machine; alternating runs of 15 s after 35 s of warm-up:

| | Commits/s | Remote calls that validate reads | 409 |
|---|---|---|---|
| Before | 3,192; 3,990; 4,065 | | 0 |
| After | 3,593; 4,461; 3,647 | 1 per second, for about 1,000 updates with `WHERE` | 0 |

An earlier run of a later commit, with 15 s of warm-up and a load average of 128 on 32 cores, reached only 1,524 of 2,000 commits/s.

| Planted fault | Found by |
|---|---|
| The leader ignores reads | 6 of 6 seeds of `simulate`; `verify` in 1,532 of 2,832 reads |
| Reordering ignores the reads of later commits | 1 of 6 seeds |
| Stages read without widening the read set | The random patterns of `SerializableUpdateTest` |

## Large retractions

Reservations replace the pauses of [bug 73](bugs/73-large-retraction-starved.md). Its open case had two causes: every load counted as a change of everything, and a pause ended after 10 s for loads too.
Large updates and uploads now send the graphs and predicates that they write, and a reservation holds overlapping loads for its whole lease. Commits still wait for at most 10 s.
The first validation, which is the long one, now holds back nothing.
