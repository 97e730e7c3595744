# Peer health, retries and failover latency

## Problem

On 48 machines, thousands of requests of healthy nodes missed a 10 s deadline during a series of faults. Reads, stages
and the leader each had a failure detector, so each paid for discovering the same failure. Retry loops had fixed delays and
their own clocks, and a large update retried for a minute whatever its deadline.

## What the protocols cost

`FailoverLatencyTest` runs 333 queries/s and 333 commits/s through the healthy ones of 18 simulated nodes, with a round trip
of 3 ms. We expected stalls after crashes and partitions. The protocols masked those already; they missed the target only for a
relay or a leader that is ten times slower. One seed, p99 of a second in ms; the steady value is 15 for both kinds.

| Fault | Before: queries | Commits | After: queries | Commits |
|---|---|---|---|---|
| Storage node: power loss, pause, slow | 15 | 16 | 15 | 16 |
| Relay: kill, power loss, pause; first second | 29 | 14 | 40 | 16 |
| Leader: power loss, pause; first second | 605 | 595 | 485 | 483 |
| A zone cut off; its return | 23; 29 | 16; 15 | 22; 21 | 17; 14 |
| Slow relay, from the third second on | **41** | 16 | 15 | 16 |
| Slow leader, likewise | **72** | **135** | 22 | 17 |

The first four rows differ only by the timing of the fault. A slow relay delays the log of its members, whose queries then wait
30 ms for their own replica. Nothing timed out, so nothing replaced it.

## Slow relays and leaders

Voters ping each other, and the leader its relays, every 300 ms. A reply carries the sender's own median round trip to the
voters, because a slow leader sees all others as equally slow and needs a reference that does not pass through itself.

- The median of nine pings decides. Pings that one pause has delayed together count once, or a long collection would depose a leader.
- Pings use the interactive lane. On the control lane, a busy leader would measure its own queue and hand over to a node that
  then has the same queue. The 30 s between handovers bound the harm if that happens anyway.
- We considered the lag in progress reports, which needs no messages. It is zero in an idle cluster and cannot show a slow leader.
- Pings do not show a slow disk. Majorities mask that, for the leader too.

## On real processes

18 nodes with `--memory 900m --cores 2 --added-round-trip 3ms` and only the C1 compiler ran 400 queries/s, 150 commits/s, one
analytic client and a load, on 32 cores with a load average above 60. One run; the worst p99 of a second within 3 s, in ms:

| | Queries | Commits | Empty requests |
|---|---|---|---|
| Storage node killed, while the cluster was still warming up; restarted | 231; 137 | 375; 173 | 97; 44 |
| Relay paused for 7 s; resumed | 192; 76 | 132; 129 | 57; 58 |
| Zone paused for 10 s; resumed | 60; 115 | 144; 191 | 28; 89 |
| Leader killed; restarted | 766; 266 | 999; 385 | 45; 101 |

The seconds before the first fault were worse than any but the leader's, so this machine cannot show the 250 ms limit. No measured request failed;
two analytic queries exceeded 10 s during the warm-up. The logs did show two causes of stalls:

- The leader paused for 548 ms in a collection, then suspected every node and dismissed all relays. We first discounted
  the lateness of its own heartbeat (commit 5e3af6a), but a leader with congested connections does the same. When most nodes are silent, they now get a second.
- Its safepoint log had full collections of 102 to 288 ms for class metadata, which grows when a node first runs some code, as in a failover.
  `-XX:MetaspaceSize=128m` removes that trigger. These pauses are the serial collector's, on small heaps. They and young collections
  of up to 548 ms are of the size of the stalls of 388 to 632 ms in earlier runs, whose cause remains unproven.

`verify --nodes 9 --faults partition --stall-trials N` with relays ran at a load average of 200 to 280. Requests took over a second
before the first fault, and the longest took 3.3 to 5.3 s, with and without `PeerHealth`. It found no violation, and no election after any of eight
partitions had healed. The second leader that 48 machines elected when a zone returned was not reproduced.

## Connections

A failover used to open its connections, with TLS handshakes on the network threads, when it needed them; see also
[scale.md](scale.md). Each node now pings both lanes of a peer that has joined or returned, and the signatures of handshakes are computed on
two threads of their own. Pinging all peers continuously would have been simpler, but adds 2,000 calls/s on 48 nodes. The price is four sockets per
peer. We have not measured the gain of either change, because the simulation has no connections and the local run had no TLS.

## Retries

A retry over the budget is postponed. Refusing it, as is usual, would turn one failed machine into errors on the others.
The leader's detector stays a source of `PeerHealth` rather than a reader of pings: a node that answers pings and reports no
progress must still be suspected. The loader's client keeps its own two loops, since it runs outside the nodes.
