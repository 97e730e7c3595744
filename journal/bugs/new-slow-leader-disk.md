# A slow disk on the leader stopped all writes

Found by an independent tester of outages (a model), who delayed each write and fsync of the leader by 200 ms. Every update then got 503 for 24 to 41 s.

## Cause

As in [bug 65](65-leader-disk-stall.md), the followers committed without the leader, which refused writes once 64 MiB waited for its own disk.
That fix times single calls, and none of them took 10 s.

## Fix

The leader hands over when more than 32 MiB of committed entries have waited for its own disk for 2 s. Entries that are committed show that a majority is faster,
so equally slow disks cause no election. The 2 s let a healthy disk finish one large entry. The scenario's longest gap fell from 30.9 s to 0.7 s.

A limit on the age of the oldest unsynced entry was rejected: a small backlog harms nobody, however old it is.

Cost: one comparison per heartbeat.

## Tests

`SlowDiskTest.aLeaderHandsOverBeforeItsOwnBacklogStopsWrites` fails without the fix. `aLeaderStaysIfItsBacklogIsBrief` checks the opposite case.
