# A clock for commit times

## Problem

Each commit had its leader's wall-clock time. Four patches ([bug 14](bugs/14-checkpoint-time.md), [ambiguous times](bugs/new-ambiguous-time.md)) guessed afterwards which
times were wrong, and one commit under a clock that was a year ahead still blocked reads by time for a year. Reading the code showed a fault that needs no wrong clock:
a time after the last committed record named the current snapshot, although a commit in flight could have an earlier time. The same time later named another snapshot.

## Decision

| Rule | Gains by itself |
|---|---|
| The time is the median of the voters' clocks (`VoterClocks`) | One wrong clock of three has no effect |
| It is at least that of the previous record (`ClusterClock`) | A time names a prefix of the log. A commit under a clock that is behind does not enter old snapshots |
| A time resolves only after a committed `SetClock` record has closed it (`TimeCoordinator`) | No commit in flight, later leader or correction changes the answer |

A time names the position before the first later record of any kind, so the timestamp is stable too, and not only the data.

**Samples.** The leader asks each voter for its clock every 300 ms, and extrapolates with its monotonic clock, for at most a second in case that jumps too. A sample
gives an interval as wide as its round trip. The leader takes the point of it that is closest to its own clock, so synchronized clocks lose no precision.
A commit needs no message. A new leader takes writes once a majority has answered, in parallel with its poll of the nodes.

**Two clocks.** With one voter of three down, the median is one of two values. We first took the one closer to the previous reading. That follows a clock which
falls behind in small steps, and after a long outage chooses one that is behind. Two clocks cannot show which is wrong, so if they differ by more than a second, neither counts:

| The leader has | The time |
|---|---|
| A reading from the last 5 s, its own or one that its predecessor sent with a sample request (`ClockReference`), or an older one that the wall clocks confirm | Continues by the monotonic clock, within the two wall clocks |
| None of these, as after its restart | Is unknown. A `SetClock` record says so, commits repeat the last time, and no time names the snapshots around them |

Continuing from the last record in the second case would put a commit into the snapshots of the whole outage. Refusing commits would make writes depend on clocks.
Other members' clocks could break the tie only in a cluster of four, since larger ones have five voters, so that was not built.

An independent tester (a model) found two faults here by reading, and reproduced both in the simulation (`CommitHistoryTest`):

| Fault | Fix |
|---|---|
| The log released the record that began the unknown times, but not the commits under them. After a restart, a time named a snapshot with a commit from 3 s later | The record is repeated when the time becomes known |
| A former leader's sample request arrived 30 s late, and set the new leader's reading back by that much, for good. A pause alone did not show it, because the resumed node then answers as the third clock | A voter ignores an announcement that is over a second earlier than its reading, [also an expired one](bugs/0.4.0/new-stale-announcement-backdates-commits.md) |

**Abandoned histories.** After `recover`, a time that had named a lost commit's snapshot named the last kept one. After a restore, a time since the new cluster's founding named its empty store.
An `AbandonTimes` record now marks those snapshots like the ones of an unknown time. So does a [start from copies](#starts-from-old-directories).

**Corrections.** A single node has no majority, and with strict monotonicity its one commit a year ahead would fix all times for a year. Bug 14 argued that a
corrected clock and one that falls behind leave the same log. They differ once the log records forward jumps: a corrected clock returns into the interval that it skipped,
and one that falls behind into an interval that it has passed. Only the former lowers the time, and never to a closed one. The feed then shows the time of the correction
for the affected commits. Their true times are unknown, so the times in between are refused. The last 8 jumps of over a minute are repeated before each checkpoint.

The first version overlooked that every cluster starts with one voter, whose clock then bounded all later times. So the first comparison with three clocks may correct the log too.
That also repairs a log of an earlier release.

## Starts from old directories

After a start from old copies, a time of the abandoned history named the last kept snapshot. Abandoning the times of every full stop would break reads of a time during an outage, which work in the releases.
But copied and restored logs are *unverified*, and remember that until a leader has served. A leader with such a log that has heard no serving leader now appends `AbandonTimes` before its fork.
The record starts at the commit position of the log's sync mark, because the other history may have replaced later entries. That mark lags by one write, so the times just before the last record are refused too.
A cluster that was merely moved loses the times of its move, and a leader whose sync mark was damaged all retained ones.

**A rollback of the devices cannot be detected.** Take two runs. In A, all nodes stop at time C and start at R. In B, their devices are snapshotted at C, the cluster runs on, commits, and resolves a time t
between C and R to a snapshot with that commit. Then the devices are rolled back, and the nodes start at R. From R on, both runs have the same bytes, inodes, clocks and messages, so they give the same answer for t.
A must answer with the last snapshot before C, and B must not. So either plain restarts refuse the times of their outage, or B has the fault; we chose the latter. It affects only times from the last record that was committed at C.
Timestamps escape this because a plain restart need not accept those that it never issued.

Not built, although detectable: the case in which the first leader has its own files, having been down since the copies of the others were taken.

## Restores to a time

An archive stored only the recorded times. A restore to a time under two disagreeing clocks included all commits of that interval. After a correction, the times in the archive decreased, and its binary search could stop at a commit under the wrong clock.
Pages of the history now carry the untimed snapshots and the corrections, and the archive stores them. A correction changes the meaning of earlier records, so each record repeats all corrections of its archive,
and the restore applies those of the last one with the cluster's own code (`ClockCorrection`). A decrease without a known correction refuses all earlier times of that archive.

An archive cannot know a correction after its end, or one that the log released during an outage longer than the jump. Closing the time in each round would rule those out, but would make every wrong clock permanent.

An independent test (by a model) shifted a real single node's clock by a day with `libfaketime` while it archived, and restored to the true times between its commits:

| The clock | Restore to a time during the fault | Fix |
|---|---|---|
| Ahead, then corrected, with or without a restart | Refused; earlier and later times were exact | |
| Behind, then corrected | Had a later commit, as did a read by time: those commits repeat the last time | Open. Marking the time as unknown while the clock is over a second behind refused those times. It also refused the time that the feed shows for those commits, which `CommitHistoryTest` requires to resolve |
| Ahead, one read by time, then corrected | Lacked every commit since the jump, also for times after the correction, which the source refused. The read had closed a wrong time, so no correction was logged | A restore refuses a past time whose next record is over a minute in its own future |
| Ahead until the archive ended | Lacked every commit since the jump | The same |

Once the true time has passed the end of such a jump, nothing tells it from an outage, in the source or the archive.

## Not chosen

None of these was built.

| Option | Why not |
|---|---|
| Clocks in the responses to each append | The time is part of the entry, so it is needed before those responses |
| Ignore jumps, and count elapsed time | A resumed laptop or virtual machine has a legitimate jump |
| Close times with periodic records | Writes on an idle cluster, and a wait for each read of a recent time. It would also close the times of a wrong clock that nobody has used |
| Accept every step back as a correction | A clock that is behind would move right commits into the past: the third error of bug 14 |

## Evidence

`StableTimes` checks the simulation, whose wall clocks differ by up to 13 days, change at each restart, and jump both ways. 60 of 60 seeds passed, with 2,122 resolved times.

| Planted fault | Seeds of 20 that `StableTimes` fails |
|---|---|
| A record's time is the median, without the previous time as a bound | 20 |
| A correction ignores the closed time | 13 |

A commit gains a sort of at most five numbers. Three alternating runs of `bench --streams commits --commit-rate 0 --warmup 15 --duration 8`, with 3 nodes,
100,000 triples and the driver on 11 cores of an overloaded machine, show no difference beyond their large noise:

| | Commits/s | p99, ms |
|---|---|---|
| Release 0.3.0 | 4,490, 7,096, 6,056 | 77, 47, 54 |
| With this clock | 6,121, 6,788, 5,831 | 89, 44, 80 |

## What remains

If a request names a time while a single node's or a majority's clock is ahead, that time is closed. Later commits keep it until the corrected clock gets there:
any earlier time for them would change its snapshot or break the order. The same holds for a cluster of one or two nodes whose clock was ahead from its founding, or under an earlier release.
