# The whole-cluster simulation

## Problem

The protocols have too many interleavings for example tests, and faults on real processes explore a
few hundred of them an hour. The simulation runs the production nodes, so the open questions were how
to know the right answer, and whether the checkers can fail at all.

## The reference model

| Option | Verdict |
|---|---|
| Infer the order from client histories | Requests with unknown outcomes leave the model ambiguous. Retrying them under their keys does not work with the short retention that exercises garbage collection |
| Read timestamps of marker statements at the end | Relies on the store under test, after it has collected versions |
| Follow the committed log through each voter's own fetch handler, past the network (chosen) | Exact. Every read is compared with the model at its snapshot, and every outcome with the log |

## Durability needs a look at the disks

A replica that loses unsynced data refetches it from the log, so clients never see an acknowledgement
that came too early unless the log is lost too. `DurableAcknowledgements` therefore copies only the
synced bytes of each replica's disk at the instant of 4% of the commit acknowledgements and half of the
load acknowledgements, and recovers a replica from them. It took 9% of the CPU time in a profile.

## The balancer alone is too calm

It merges only ranges that are a minute old and does not move ranges during a load. `RandomPlacement`
adds arbitrary splits, merges and moves. In 2,000 seeds that gave 225,169 voter switches, 118,308
split parts and 33,788 merged parts.

## Planted bugs

Each was planted in a scratch copy, and never committed. The first five rows ran on commit 6bdd1fd,
and the last two on 00249c9.

| Bug | Where | Failing seeds | Caught by |
|---|---|---|---|
| Acknowledging before the fsync | A replica reports its applied position as durable | 21 of 40 | `DurableAcknowledgements` |
| The same in the log | Segments are written but not synced | 40 of 40 | `DurableAcknowledgements` 35, `NoInternalErrors` 3, `Recovery` 2 |
| Acknowledging on one replica | Any voter suffices in `AcknowledgementTracker` | 22 of 40 | `DurableAcknowledgements` |
| Reading ahead of the applied position | `Replica` serves its spans at any timestamp | 14 of 40 | `SnapshotContents` |
| Skipping the conflict check | `WriteAdmission` admits every commit | 40 of 40 | `RetractionConflicts` |
| Revealing an uncommitted term ID | A node with the whole lexicon mints locally and does not wait for the log | 23 of 40 | `UniqueTermIds` 21, `Recovery` 2 |
| Voting after a rollback | `RollbackGuard` allows every candidate | 10 of 160 | `NoInternalErrors`: a voter halts on a log mismatch |

The last one first went undetected in 40 seeds. Random faults almost never produce a majority that
lacks a committed entry, so a dedicated fault lets only a bare majority receive entries and then rolls
one of it back. Its first version restarted that voter so soon that it rejoined the old leader before
any election. The delay is now random, and often outlasts the leadership.

## Bugs found

| Frequency | Bug | Fix |
|---|---|---|
| 5 of 24 seeds | A node that had not yet joined failed requests with an internal error | It answers "unavailable" |
| 1 of 300 | A voter that was decommissioned while down kept polling its own log, and never learned of its removal | Without a leader, a node tries the other voters |
| 1 of 160 | A publish whose outcome had left the retained log was resubmitted 100 times a second for ten minutes | It ends as unknown after 10 s |
| 1 of 120 | After two of five voters lost their disks, a new leader assumed all voters alive and removed a live one. The quorum was gone for good | A voter change counts only voters that have just answered |
| 4 of 6,000 | The same, when the target shrank within 200 ms of the loss | A responsive voter is removed only after the target has been stable for 1.2 s |
| 2 of 6,000 | Two voters that had started together split three votes in a row, and failover took over 1.5 s | One of two simultaneous candidates withdraws, and ticks have jitter |
| 1 of 10,000 | A decommissioned node that was partitioned with the old leader went on avoiding every voter that this leader had suspected | Suspicions lapse after 3 s without a leader |
| 3 of 10,000 | One lost request to prepare a load stalled that load for a minute or two | The request is repeated every 10 s, and its samples count once |
| A test for uncovered lines | A new leader compared only the first majority of reports with its log, and handed over so often that its log outgrew the missing entries | It checks each node's first report, and hands over after 10 s |

Two failures were limits of the product and not bugs: an empty node founds a new cluster if it has no
join list, or if all nodes of that list are empty too. The simulation now keeps most of the list intact.

One seed of 10,000 lost an acknowledged commit, outside the fault model. A power loss that had been
armed earlier stopped the leader of three voters just before a second voter was rolled back. The
rolled-back voter waited 2 s for the leader, and then formed a majority with the lagging third. That is
two failed voters of three, and no voter could know better; see raft-library.md. The schedule now
counts pending stops as failures. Likewise, the stall check is skipped while a node has a flipped bit
that it has not yet read, after one seed in which that node halted during the check. A model that had
written neither change checked both, by reading.

The stall check ran in 8,161 of the 9,996 passing seeds of a later run; the others had fewer than three nodes or a flipped
bit. One seed raised a false alarm in `DurableAcknowledgements`: a leader that had been paused for 10 s
acknowledged a commit whose range had moved meanwhile, and the checker looked only at the old replicas.
It now follows the range to the observed end of the log. The same seed then passed on the same code,
and the planted early and one-replica acknowledgements still failed 11 and 13 of 24 seeds.

The first fault schedule lost disks only one at a time in a settled cluster, and 2,000 seeds passed.
The bugs in voter changes and elections appeared after it lost every minority that the guarantees allow, and after the
stall checker was added. A coverage run showed that copies never took more than one chunk, so the
chunk size now follows the range size limit.

## What it missed

Faults on real processes found two bugs that need real threads. A flush restored old versions while a
compaction was moving their retractions to the history; in the simulation a compaction is one atomic
task, so nothing can overlap it. And Jena's classes deadlocked when several threads initialized them.
Splitting a compaction into a planning task and an installing task would expose the first kind.

## Long runs

Seeds 0 to 9,999 ran on commit 2e310b2, split over three machines, and one failed: in seed 9058
`MinorityRefusal` saw a commit on a node that it took for cut off. A machine added during that
partition could reach both sides. Added machines now join the other side, and the seed passes. A
second model read that change and found the checker as strict as before.
All 10,000 seeds then ran again on commit b1a7b98, split over eight machines, and passed.

With damage to every kind of file, 9,998 of 10,000 seeds passed at b9983cb. Both failures were in the product, and both
came after seed 7,000: a [founder with half a log](voter-files.md#a-founder-with-half-a-log) and a
[restarted relay](relays.md#a-relay-that-restarts-between-two-heartbeats). With both fixes, all 10,000 passed at b44f33b.

Any change of timing gives the seeds other histories, and at 0a5d766 seed 7432 failed. A voter's log had released entries before the
checkpoint that allows it was delivered, so their outcomes stayed in its index. As leader it answered a late retry of a committed update
with an internal error. Every checkpoint now releases outcomes (`CommittedLogTest`), and all 10,000 passed at fc427b8.

A seed seemed to cost 5.4 s of CPU time, in a run of 120. The profile is flat: no method has over 2.4%, and the costliest
checker has 10%. Much of that time was the JIT compiler's. One process for all seeds needs 2.6 to 3 s each, with
`-Xms16g -Xmx16g -Xmn11g -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders`. The flags were not measured apart.
