# Timestamps after a restore or a recovery

## Problem

A timestamp was a log position, and a restored cluster has a new log. After 30 commits, a backup, a restore and 100 more commits,
the old last timestamp answered 200 with 54 statements. `recover` had the same fault, as a documented limit: it continues the log
at the last kept position. A consumer of the change feed silently skipped commits, and `revert` returned to a state that nobody meant.

The old cluster may have continued for any time, one backup may be restored several times, and the clusters cannot ask each other.
Timestamps must stay integers that increase, for which T - 1 is the snapshot before commit T, and that JSON holds exactly.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Continue at the backup's timestamp, or a fixed distance after it | The first collides with the old cluster's later commits, both with a second restore |
| Start at the wall-clock time in microseconds | Orders all histories, but only with correct clocks |
| A cluster ID beside the timestamp | Exact, but existing clients send only the integer and would stay unprotected |
| A random offset for every new cluster, from its ID | Needs no protocol. But every cluster gets 16-digit timestamps, half of all restores go backwards, and a recovery invalidates the kept ones |
| A random epoch in the high bits | 13 bits are left above 2^40 positions, so one pair in 8,192 collides on every timestamp |
| Jump the position itself | One number space, but the Raft log, its hash chain and every follower rely on consecutive positions, and a restore runs in a live cluster |
| **A random offset per fork, applied where timestamps enter and leave** | Chosen |

## Design

`Timeline` is a list of (base position, offset) in the cluster metadata. A jump is 2^40 plus a random number below 2^46. The fixed part separates a history from its ancestor with certainty.
Siblings can be separated only by chance or by a clock. With an unaligned offset, a foreign timestamp is accepted only while it is inside
the retained window: 2^21 / 2^46 for ten minutes of the working day. 2^53 holds about 240 successive jumps, and then the offset wraps around;
refusing a restore or losing exactness in JSON would both be worse.

Three details came from looking for a node that converts with the wrong timeline:

- A node serves snapshots that it has not applied, from other replicas. Heartbeats carry the timeline, which covers restarts, joins and a
  recovery. A restore changes it in a running cluster, where a paused node could get a snapshot before its next heartbeat. So the restore
  first waits until every member has the record on disk. The price is that it cannot begin while a node is down. The timeline in every
  snapshot and commit response would avoid that, at a cost on the hot paths.
- A timestamp is compared with the current snapshot *before* it is converted. Otherwise a request could convert a future timestamp,
  wait, and open that position after the restore.
- The random number of a recovery is not in its plan. The plan is a function of the reports, so two recoveries of copied directories
  would get the same one. Only the source writes the log, so it draws the number when it applies the plan.

A recovery forks at the last *confirmed* position. The unconfirmed entries are kept under new timestamps, since another leader may have
used the old ones. A replica may apply those entries before the record with the fork, and a second recovery from that replica alone would then have kept
their old timestamps. So the rewind of each replica stores a provisional fork, which the record replaces.

## Later restores

`TimelineService.beginTimeline(timestamp)` is independent of how the data arrives. A restore per range calls it once before it stages
anything, and a point-in-time restore with the last timestamp of its archive. Manifests hold the timestamps that clients see; an archive must too.

## Starts and foundings

A start from older copies of all directories is a plain restart to every node, and a cluster that is emptied and loaded again has no known
predecessor. Both reused timestamps. Neither needs to be *recognized*, though: a jump is harmless after a plain restart, since all earlier timestamps stay valid.

| Option | Assessment |
|---|---|
| Fork when the files show that they were copied | Misses a rollback of the device |
| Fork in every term | Every failover changes the timeline under running nodes, and uses up 2^53 |
| Jump to the wall clock in microseconds | Certain with correct clocks, but machines that boot without one repeat the same times |
| **Fork if the new leader's process has not heard from a serving leader** | Chosen. It holds after every full stop, and at the founding, until a fork is committed, because such a leader serves only then |

The jump is 1/256 of a restore's, which trades 60,000 starts before the wrap against one in 130,000 for accepting a foreign timestamp on the working day.
The base is the last record of the earlier leaderships, not the fork's own record: the abandoned history has commits at the positions of the new leader's first entries.
Each fork adds 16 bytes to the metadata and to every heartbeat. None is dropped, since backups and archives name old positions.

A node can outlive the restart of all voters, and would convert a new position with the old timeline until its next heartbeat. Waiting for all members, as a restore does,
would keep a cluster with one dead node from starting. So heartbeats carry the timeline of the *appended* log, a node takes no snapshot of a term later than its last heartbeat's,
and the leader and the relays refuse its submissions and snapshot requests until then. Lookups of an outcome or a time, and submissions with staged terms, first lacked that check; a delayed lookup of a time then returned a timestamp that no node accepted.

## Remaining cases

If the memory of the running processes is rolled back with their disks, each node is in a state that it had before, and receives no input that differs from
a pause. A node that jumped then would have to jump after every pause that its clocks do not show, that is, always. Such a cluster reuses timestamps; the README lists it with the rolled-back voters.
A cluster of an earlier release forks only once its upgrade is finalized.
