# Snapshots in a large cluster

## Problem

With [read copies](read-copies.md), a query's only round is its snapshot. The guess was that its tail came from
waiting for the local node to apply that snapshot. Timers around each phase, on 24 machines with 4,000 queries/s,
2,000 commits/s and a load, showed otherwise (median node, ms, one run):

| Phase | p50 | p99 |
|---|---|---|
| The probe of the leader and two voters | 7 to 12 | 25 to 45 |
| Waiting for the local replica and copies | 0 | 0 to 1 |
| Running the query | 1 | |

An idle round trip is 2.8 ms. A packet costs these machines about 0.15 ms of CPU, and the leader handled 23,000 a
second, 8,000 of them probes. On 48 machines, with the same build and no load, the choice of the leader's machine alone
decided the result:

| Leader's host | Query p50; p99 | Commit p50 |
|---|---|---|
| Withholds 1% of the demanded CPU time | 12; 36 | 34 |
| Withholds 14% | 16; 46 | A growing backlog |

A quarter of the machines were of the second kind.

## Options

| Option | Outcome |
|---|---|
| Answer probes on the network thread, not the control loop | Kept. Query p50 10.9 to 8.1 and p99 45 to 20 without a load, on 24 machines, together with the removal of the commits' lookups; not measured alone |
| Always batch through the relays | Measured at peak rates, where it applies: 9 ms per snapshot against 4. Too slow for the working day |
| Leases | Not built: safety would depend on a clock |
| A quorum of nearby storage nodes, which every commit must reach | Not built. It gives a client its own writes, but two readers' quorums need not intersect, so the second could get an older snapshot |
| The highest commit position among three followers | Not built. It may be known to one follower only, so about half of the requests would need a second round to write it back. The median of a fixed set needs none, but waits for its slowest member |
| Delegate the leader's part to one follower | Kept, see below |
| Choose voters and relays by their hosts | Kept, see below |

## Delegation

[A majority of the followers](snapshot-quorums.md) has since replaced the single delegate.

The leader sends its committed position to one follower, one call at a time. The follower offers only what it was sent,
and the leader acknowledges only what the follower has confirmed. A query probes that follower and two others, so the
leader gets 300 messages a second in place of 4,000. The call overlaps the delivery of the commit to its ranges, which takes longer.

The first design let the follower offer its own commit position. That is wrong: a query can collect its two confirmations
early and the follower's answer late, after a takeover, and then return more than the leader issues next.

To take over, the leader commits an entry that names the same voters again. A voter does not confirm a delegated offer below
such an entry. A volatile epoch was rejected, because a restarted voter forgets it and a delayed message could then set an old one.
For the same reason an update names the run of the process that it is for. The leader can still issue a snapshot at any
time, by waiting for the confirmation of what it last sent, so it is the hedge for a slow or unreachable delegate.

In the working day on 48 machines, the probe then took 5 ms at the median node (p99 15) in place of 7 (24), and commit p50 fell from 50 to 29 ms.
The same build also kept analytic stages off the voters and packed the log, so that gain is not the delegation's alone.

## Choosing hosts

Timer lateness would need no operating system's help, but leading raises it, so the role would circulate. The withheld
fraction of the demanded CPU time (steal) hardly depends on the role. It does not reveal a processor that is merely slower.

Commit f18f711 also replaced log voters on such hosts. But steal moves: of the four worst machines, three were ordinary 25 minutes
later, and others had taken their place. A new voter copies the whole log and a new leader runs uncompiled code, which is too much to pay that
often. Only relays and the delegate, which change in milliseconds, follow the signal now.

## A rolled-back voter and a revoked delegate

5 of 700 seeds failed `MonotonicSnapshots`. In the two that were traced, the entry that ended a delegation was on a bare majority,
one of which lost it. That voter answered probes as soon as it knew the current term, and confirmed the old delegate's offer
together with the two that had never received the entry. A restarted voter now confirms no delegate until its log has reached its vote floor.

## A removed voter and a revoked delegate

A review found a similar race that the single-threaded simulation cannot produce. A removed voter releases its entries, which reset
the position of its last voter change to 0. A probe runs on a network thread, and could read that 0 after it had found the log at its vote
floor. It would then confirm any delegate of that term. The position now never decreases within a process. No stale read was observed.
