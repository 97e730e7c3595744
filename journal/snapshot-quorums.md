# Snapshots from a majority of the followers

## Problem

At the peak of 200 machines, 30,600 queries/s, a one-pattern query took as long as a chain of five, 66 ms, on half-idle machines. Every query and every commit also waited for
[one follower](snapshots.md#delegation). All figures below are from 200 simulated nodes at 2,000 commits/s, by [this method](commit-tails.md#method).

## The common wait

At 50 us per packet nothing was wrong up to 200,000 snapshots/s, except that the delegate handled up to 16,600 packets/s. At 70 us, which stands for a voter with other work, the system collapsed:
8,000 snapshots/s took 3 s and sent 40 probes each. Three fixed timeouts turned a queue into more load. A request went to all voters after at most 20 ms, repeated its probes every 40 ms, and bypassed a relay
that had not answered in 40 ms. That is the likely cause on the real machines, but no run there has confirmed it.

| Snapshot p50 in ms; each row adds to the previous one | Per packet | 8,000/s | 30,000/s |
|---|---|---|---|
| One delegate | 70 us | 3,134 | 143 |
| A majority of the followers; 6,700 direct requests/s, not 8,300; members ask their relay every 3.75 ms, not 2.5 | 70 us | 7.0 | 9.8 |
| The same | 100 us | 1,592 | |
| A request that took 20 ms uses up the node's share of direct requests | 100 us | 143 | 255 |
| The delays before a retry and a bypass follow the latency, and a bypass stays within the share | 100 us | 11.0 | 14.5 |

## The quorum

The leader sends each committed position to all followers, and acknowledges it once a majority of the voters has it. That overlaps the delivery. A query probes a majority of
the voters without the leader: three of four followers. Their highest offer includes everything revealed earlier. It is returned once two followers have reached it, since with the leader they are a majority, and no later query can get less.

The [earlier entry](snapshots.md#options) rejected this, guessing that half of the requests would need a second round. It forgot that the leader counts, so that two equal answers suffice. Probes per request rose from 3.07 to about 3.2, including
a fourth probe in one request of 16, which measures the unused follower. The second round writes nothing, because the leader's update is already on its way.

A failed follower needs no revocation any more, so the log entry for that and the choice of a delegate are gone. Only a change of voters ends a delegation. A restarted follower offers
nothing until the leader has addressed its new process, which replaces the special rule for rolled-back voters.

| 50 us per packet: p50; p99 in ms; packets/s at the busiest follower | Before | After |
|---|---|---|
| 4,000 snapshots/s | 3.6; 7.1; 8,900 | 3.6; 7.8; 7,700 |
| The same, with a slow follower, which had been the delegate | 8.7; 14.8; 8,600 | 3.6; 7.6; 9,000 |
| 8,000/s | 3.8; 9.9; 16,600 | 4.8; 12.4; 12,500 |
| 30,000/s | 8.8; 15.0; 14,900 | 9.1; 15.1; 10,600 |
| 200,000/s | 9.9; 14.5; 12,700 | 10.3; 15.9; 10,700 |

On 24 and 48 nodes, whose rounds are shorter, second rounds raise the p99 from 7.3 to 9.5 or 9.8 ms. At 200,000/s a relay still handles 13,800 packets/s, down from 15,900.

## One round trip at any rate is impossible

Without a lease, a chain of messages must lead from the start of each query through a majority of the voters to its end; otherwise a cut-off side could not be told from a slow one. A voter answers at most 10,000 requests/s,
so 200 nodes could each ask it once per 20 ms. Above that rate a relay is faster, at two round trips. What remains is to overlap them with the query. None of this was built:

| Option | Estimate |
|---|---|
| Read at the local applied position, and confirm it meanwhile | It is refuted whenever another node has revealed the next round first. Delivery spreads over 2 ms of a round of 5 to 7.5, so a third of the queries would run twice |
| The relay answers at once with its newest position, and confirms it during the query | One round trip less at peak rates. Results must be withheld, which works only for small ones |
| A node that forwards a query also sends the probes, and the voters answer the target | One hop less, 1.5 ms, for a second path of requests |

## Planted faults

The random simulation missed both an acknowledgement after one follower and a reader that skips the second round, in 30 seeds each. `SnapshotDelegationTest` therefore requests 10,000 snapshots/s while
the leader's links to its followers change every millisecond, and catches both.

## Withholding a position

On 24 machines the median query took 10 ms alone and 17 beside commits. We guessed that it waited for its own node, because the followers offer a position as soon as it is committed.
Commit 2f1c7b47 holds the leader's update back, by an adaptive delay that postpones a twentieth of the acknowledgements. It gained nothing in the median, and was not kept.

| 24 nodes with relays: p50; p99 in ms | At once | Withheld |
|---|---|---|
| Simulated snapshots; commits | 3.6; 9.3 and 22.7; 27 | 3.6; 8.9 and 22.9; 28 |
| The same with 15% of the packets delayed by up to 12 ms | 12.3; 33 and 40.4; 58 | 12.4; 37 and 40.0; 58 |
| One JVM without copies on a saturated machine, query p50 of three alternating runs | 24, 26, 27 | 41, 28, 30 |

It was not tried with read copies, which apply the log later than the replica does.
