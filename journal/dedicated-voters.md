# Dedicated voters

## Problem

On 200 machines the log's replication took 17 ms, where an fsync takes 2. The voters also stored ranges, filled read copies and answered queries, and the leader used 2.9 of its 4 cores.

## Where the role is kept

| Option | Verdict |
|---|---|
| A setting | Operators would have to replace a failed voter themselves. Not built |
| A flag in the cluster's metadata | A new stored field, which can disagree with the range map. Not built |
| Derived: a voter of a large cluster that stores no range (chosen) | No format changes. A repair that needs the voter's disk ends the role by itself |

The balancer only decides which voters to empty. It keeps no state, so its order of preference must be stable across leaders: one per zone, then those that are empty,
then the leader, then the order of joining. Were the leader always first, each failover to another voter would move a node's data. It is first only while it stores
under 1 MiB, which spares a new cluster a handover. Each limit has two values, 21 and 19 nodes or a half and a quarter of free space, so that one node or one compaction does not reverse a decision.

## How many

Three of five are a quorum, and leave the node count a multiple of three if it was one, which disjoint replica groups need. They cost 24 nodes an eighth of their storage and 48 a sixteenth.
Busy clusters ask all followers for snapshots, so from 100 nodes on all five are dedicated, unless that would end the disjoint groups.

## Who leads

The election timeout stays at 500 to 700 ms. Dedicated voters draw from its first 50 ms and the others from its last, so a dedicated voter normally wins, with no second election.

## Results

`DedicatedVoterPolicyTest` grows, shrinks, loses a voter and a zone, and runs short of disk space in the balancer's model, and ends with no further action each time. On 24 nodes in one process, the leader and two voters
stored nothing after a load of 1.5 million triples, which caused no election; [an overload afterwards did](elections.md#causes). The gain in latency needs separate machines, and has not been measured.

## Open

A dedicated voter still evaluates its own clients' updates, and relays still answer queries. The choice of voters ignores the sizes of the zones, so 200 nodes form disjoint groups only if the smallest zone has the single voter.
