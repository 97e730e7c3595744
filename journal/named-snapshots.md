# Named snapshots

## Problem

A result could not be reproduced after `retention`, 10 minutes by default. Raising that keeps every version and the log. A name has to keep one
state for years, at the cost of only that state's versions, without slowing current queries.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Hold the watermark at the oldest name | Keeps every version since then |
| Keep the files of a checkpoint for each name | Compaction rewrites a whole partition for a few changes, so each name soon costs a whole copy. Moves and repairs would need a second transfer protocol |
| Keep old versions in the current runs, as RocksDB does for its snapshots | Current scans would skip them, and lose the path that decodes a run with one version per key straight into columns |
| Pair each retained add with a made-up retraction just after its last name | Each file is then self-contained. But the retraction is false if the key was added again, and a copy of an interval of timestamps can carry it without the later add |
| **Filter the history when the watermark passes it** | Chosen. Current reads already skip the history, and copies, the scrub and repairs already cover it |

## Design

`Retention` is a set of exact snapshots: a watermark and the names before it. Every flush, compaction and imported chunk carries the set for which it is exact,
and the store keeps the intersection, also in its manifest. A read outside that set fails, whatever the node's cluster state says. So a node that has not yet applied a drop, and copies from one that has,
refuses the name instead of answering wrongly.

The leader orders names and watermarks in one log, and refuses a name for a position that its last appended watermark excludes. No replica can therefore collect
a snapshot before it knows the name. A gateway resolves a name from its own replica once that has applied a current snapshot, and asks the leader only if it lags.
The metadata also keeps the last 64 dropped names, since a delayed repetition of a creation would otherwise undo a drop.
A read before the watermark pins nothing; otherwise a steady stream of such reads would stop all collection.

Without names, expired history files are deleted unread, as before. With names, `HistoryFilter` reads each once and keeps:

| Version | Until the last name that |
|---|---|
| An add that a name sees | sees it |
| A retraction that a name sees, over an add that is not filtered yet | sees it |
| The retraction of an add that the preceding name sees | sees the add. Later snapshots skip both, but copies and differences need it |

The output is grouped by that last name. This gives the size per name without counting, lets a read skip the files of earlier names, and makes a drop filter only its own files again.

Read copies get no retained versions, and serve no snapshot before their own watermark.

Three details were found by reasoning, before the tests:

- Compaction raises old timestamps to the watermark, so that the version column is constant. It now stops one *below* the next name. A learner may compact an add whose retraction it has missed; the repair then retracts it at the name, and an add would win that tie.
- A full copy used to correct a key at the source's watermark only. It now does so at each name.
- An idle partition with differing timestamps was always compacted. With names they stay different, so that rule would have looped.

## Measurements

`StoreBenchmark 5000000 90000 30`: two stores in one process get 5 million triples and the same 90,000 commits of 25 triples, a third of them retractions. One has 30 names at equal distances.
The figures are CPU nanoseconds per lookup or row, as medians of 41 alternating rounds, on a busy machine.

| Operation | No names, three runs | 30 names, current snapshot | At the oldest name |
|---|---|---|---|
| Open a cursor and seek | 1,155; 1,201; 1,193 | 1,149; 1,179; 1,219 | 6,838; 7,412; 8,840 |
| Seek, 16 sorted | 992; 958; 992 | 923; 969; 989 | 4,180; 4,547; 5,518 |
| Seek, 1,024 sorted | 637; 832; 880 | 612; 832; 876 | 2,436; 4,215; 5,275 |
| The same, dense | 200; 305; 236 | 199; 318; 230 | 1,908; 3,318; 2,582 |
| Scan SPO | 6.6; 7.4; 5.5 | 7.1; 7.6; 5.6 | 28.9; 28.6; 27.1 |
| Scan POS | 6.7; 5.9; 5.3 | 6.4; 6.3; 5.3 | 25.5; 24.4; 24.2 |
| Scan OSP | 7.6; 7.3; 6.2 | 7.4; 7.6; 6.2 | 28.5; 26.1; 24.6 |

The geometric mean of the current reads changes by -1.7%, +2.4% and +0.1%; single operations by -7% to +8%, with no operation above +5% in more than one run. Whole SPARQL queries were not measured.
The names retain 30 MB. The current files grow from 74 to 86 MB, because their version column is no longer constant; `list` does not show that part. Compactions read 6 to 17% more rows.

## Checks

The store's model test and the reconciliation test also run with random names and drops. The cluster simulation creates names for unpinned snapshots, drops and reads them under all its faults,
and finally reads every replica at every name. `LastingNames` reports a name that is lost or refused.

| Planted fault | Seeds 0 to 5 of `simulate --catch-up` that fail |
|---|---|
| Compaction ignores names | 6, with wrong rows |
| A full copy forgets the receiver's names | 5, with a refused name |
| A full copy corrects keys only at the watermark | 1, with wrong rows on one replica |

## Open

- A lookup at an old name tests the filter of every retained file of that and all later names. Files of one name are merged only up to a million rows. Partitioning them by key would bound that.
- The balancer and the planner do not count retained versions in the size of a range.
- A difference reads every block of each file whose timestamps overlap its interval, and decodes those with a version after the earlier snapshot. After a compaction with scattered changes that approaches a scan. It reads one range at a time.
- An add that only repeats a present statement could be omitted; today both versions stay.
