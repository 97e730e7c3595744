# A slow disk on one replica timed out uploads and delayed loads

Found by an independent tester of outages (a model), who delayed each fsync of one follower by 3 s.

## Cause

Staging terms and segments, and sealing a load, wait for every replica that is not suspected. The fix of [bug 66](66-follower-disk-stall.md) needs a single call of 10 s.

## Fix

`DiskDelay` adds up the time for which a disk is busy beyond 100 ms per fsync and 1 s per 10 MB written or synced. From 10 s of such delay until it is back at 0,
the node reports a slow disk. The leader names it in its heartbeats while each of its ranges has a majority of reachable, complete replicas with normal disks.
Staging then skips it, and it copies what it has missed. It still votes, applies the log and answers, so its `/health` stays 200.

| With fsyncs of 3 s, single runs on a busy machine | Before | After | That node paused |
|---|---|---|---|
| Upload of 80,000 triples | 504 after 60 s | 1.3 s | 1.6 s |
| Load of 1 million triples | Over 90 s | 12 s | 9 s |

The first version took 37 to 47 s for the load: the loader still gave the slow node a share of the input. New loads now leave it out, unless it is their endpoint.

Rejected without a trial:

- A time limit after the majority has confirmed. A load's requests queue at the slowest replica, so one that is slightly slower would look far slower, and would have to copy the whole load.
- Silence, as for a stalled disk. The cluster could then not use the node when another one fails, and slow shared storage would silence all nodes.

Cost: one more clock reading and short lock per write and fsync. Requests wait until the delay has reached 10 s, and again after the disk has been idle for 40 s.
A disk just within the allowance still sets the pace of a load.

## Loads that still use the slow node

A later tester (a model) measured 50 s for the first load after the disk had become slow, and 67 s for a load with that node as its endpoint.
Both give it a share of the input. Before a node stages, `LoadRequests.prepareRanges` waits up to 30 s for its own replica to apply the load's range splits,
and the slow replica is further behind than that. The endpoint waits once more, when it begins the load. The first load also spends about 10 s until the disk counts as slow.

| Load of 1 million triples, single runs | Healthy | First | Second | Slow endpoint |
|---|---|---|---|---|
| Three nodes | 7 s | 46 s | 5 s | 66 s |
| The same, with that wait cut to 5 s as an experiment | 8 s | 21 s | 5 s | 15 s |
| Five nodes | 9 s | 47 s | 7 s | 71 s |

The first guess, fsyncs of scratch files, was wrong: a trace of the slow node's fsyncs shows none. Every load committed with the right count, and `check` passed on the five nodes.
The guarantees allow a slow machine to cost time, so this is documented and not changed. A shorter wait would make any lagging node cut its segments by outdated ranges more often.
Sending the slow node's share to other nodes would repeat its work, which in a large load takes longer than the wait.

## Tests

`SlowDiskTest.aLoadSkipsASlowDiskUntilItRecovers` fails without the fix. Other cases there and `DiskDelayTest` check that saturated, equally slow or needed disks are not skipped.
`LoadServiceTest` covers the choice of a load's nodes, and fails without it. Two loaders and three writers that saturated a healthy cluster for 90 s triggered neither this rule nor [the leader's](new-slow-leader-disk.md).
