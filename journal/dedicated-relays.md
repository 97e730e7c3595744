# Dedicated relays

## Problem

On 24 machines the delivery of a commit took 8 ms alone and 22 ms in the working day, of which the fsync was 1.3 and applying 0.3. The rest was the network of busy machines:
two bare rounds took 5.9 ms (p99 18) beside commits alone, and 9.3 (p99 39) in the working day. A delivery enters or leaves a machine with other work six times, four of them at the relay.
A commit needs nearly all relays, so it pays almost the worst of them. Queries wait for the same path, and at high rates for their relay's snapshots.

## Decision

From 150 nodes on, the relays store no ranges, like the [dedicated voters](dedicated-voters.md). The role is derived in the same way: `RelayCandidates` follow from the members,
the balancer empties them, and the leader prefers the empty ones. They come from the largest zones, and their number leaves a multiple of the replication factor. So equal
zones stay equal at any size, all five voters can be dedicated, and a relay is the spare for a storage node that leaves.

| Option | Verdict |
|---|---|
| The four followers as relays | 49 members each, or 15,000 packets/s beside the snapshot probes. Not built |
| Relays keep their ranges, and get no stages or loads | They are still the targets of reads, staged segments and compactions. Not built |
| Every node without a range counts as dedicated | A large cluster with little data would leave most nodes without copies or queries. Not built |

## Result

201 simulated nodes, one seed, by [this method](commit-tails.md#method). "Busy" doubles the hops and fsyncs of each node that stores ranges; real delays have longer tails.
The second column also has two more dedicated voters, rounds of 6.5 ms in place of 7.5, and [withheld positions](snapshot-quorums.md#withholding-a-position), which cost commits 0.3 ms and were not kept.

| p50; p99 in ms | 15 relays that store ranges | 13 dedicated ones |
|---|---|---|
| 2,000 commits/s | 26.8; 41 | 25.1; 37 |
| The same, busy | 41.7; 54 | 37.7; 48 |
| 10,000 commits/s, busy | 54.7; 67 | 46.1; 59 |
| 30,000 snapshots/s, busy | 15.8; 29 | 12.0; 20 |
| Packets/s of a relay then | 10,200 | 13,000 |

The price is 7.6% of the storage nodes, and so of the capacity for loads and large queries. With very unequal zones all relays are in the largest, whose loss then makes every node
bypass its relay for 350 ms. A cluster that falls below 150 nodes fills its relays again. None of this has run on real machines.
