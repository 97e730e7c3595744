# Elections without a fault, and a control plane that rests

## Problem

On 200 machines the leader changed at least 10 times with no fault, and the relays about 250 times. On five overloaded local nodes, 20 of 29 changes
were handovers by a leader that took itself for slower than equally busy voters. Nothing recorded a cause. A resignation now carries one, and the winner logs and counts it.

## Causes

| Cause | Change | Not chosen |
|---|---|---|
| Heartbeats and their answers share a connection with up to 8 MiB of appends, and with submissions | Keep-alive messages every 100 ms in a traffic class of their own. They stop after 10 s without an acknowledgement, so they cannot retain a leader that replicates nothing | Moving the heartbeats: one that overtakes appends makes the leader repeat them. Longer timeouts |
| The pings that judge leaders and relays queued behind reads, and their median decided | They use the new class, and the minimum of nine decides. Load delays some pings; a slow machine delays all | A longer observation: a slow leader must be gone within 3 s |
| A full link delays every ping | A node that has sent megabytes in bursts within 3 s neither hands over for slowness nor serves as a reference | See below |
| Staged terms were searched on Raft's thread, and any number of batches could queue before a tick | An I/O thread searches an immutable view of the large batches. The loop searches only later and small ones, for one batch per task | A time budget, which would limit the rate of loads |
| A relay was replaced whenever its host became contended | Contention only ranks the candidates for a vacancy | |

`test_saturated_link_election`, three processes with links of 40 Mbit/s, on a busy machine:

| Build | Runs with an election |
|---|---|
| Before | 1 of 2 |
| Keep-alives, the minimum, and a blocked socket write as the sign of a full link | 4 of 4, each soon after 30 s. The one whose cause was read was `slow_leader` |
| Bursts as that sign (chosen) | 0 of 3 |

We had expected a full link to block writes. Probably the kernel's send buffers absorb the bursts. The second row is no better than the first, so the minimum
alone does not help against a standing queue. The keep-alives alone are shown by `ElectionTest`, where a leader survives 5 s without any other message. The gain of
the search on another thread was not measured.

The handovers under heavy queries did not reproduce, even before these changes: five nodes with 3 million triples and 40 sorting clients had none in 80 s, once on 11 cores and once on 3.
That build already had fair shares of a node. The new build had none on 11 cores either.

**Still open.** 24 nodes in one JVM of 6 GB, at a load average near 100 on 32 cores, had three `leader_timeout` elections and 30 relay changes in one run of `bench`, and 117 requests failed.
Several HTTP threads were blocked for over 2 s at the same moments, so the whole process probably stalled. The cause was not established.

**The price.** A leader that is both slow and sending bulk data stays, and so does one whose host stalls it only part of the time. A voter has one more connection per voter and relay.
The heartbeats to all nodes still share the control connection, so `/health` can fail on a saturated link.

## At rest

`ControlPlaneTest` finds no plan, relay change or election in 35 idle seconds on 24 and 200 simulated nodes. The balancer is unchanged: a cluster of 200 formed with 8 plans,
so the 200 plans on real machines probably came from joins and loads. The new counters will tell.

| Idle messages per second, responses included | 24 nodes | 200 nodes |
|---|---|---|
| Streams of the log that are reopened at relays; at voters | 533; 100 | 5,997; 500 |
| Heartbeats and progress between relays and members | about 320 | about 3,600 |
| Statistics to the leader | 23 | 199 |
| Raft, keep-alives, and pings among voters and to relays | 474 | 594 |

Each node also pings the leader once a second. No lasting traffic grows with the square of the nodes; only opening the connections does, once. None of it was cut.
Streams that last longer while idle would remove about half. The test bounds the messages per second and node: 70 on 24 nodes, 67 on 201.

## `/metrics`

A scrape took 230 ms on 200 idle machines. Each asks the leader for a summary, for which the leader checked every range on its control thread, and scrapes of all nodes
queue there. With 200 simulated nodes and 1,070 ranges, 200 such checks took 160 to 242 ms of CPU, and 200 summaries that share one check per tick 53 to 125 ms; both include the simulator.
Six gauges also each counted the replicas of all ranges, and now share that. Cold code adds to it: on five nodes the first scrape took 107 ms and later ones 18 to 29. The real figure was not measured again.

## Failover

Longest commit after a power loss, simulated with a round trip of 3 ms, one seed:

| Failed | With the leader | Without |
|---|---|---|
| One of 24; of 200 | 525; 578 ms | |
| A zone of 24; of 200 | 518; 517 ms | |
| 2 of 5; 3 of 7, counting commits whose majorities survive | 536; 525 ms | 11; 14 ms |

In the last row only 8 to 25% of commits of one triple keep their majorities, and larger ones almost never would. The others wait 5 s for the urgent repair and then for its copy,
which fits the 7 s seen on real processes. The 2.2 s on 200 machines were seen by a writer with a timeout of 2 s, and were not reproduced.

On five real processes, with the leader and another node stopped by `SIGSTOP`, 24 writers of single triples all had a gap of 6.7 s. No commit is ordered behind
another's acknowledgement, and a snapshot may pass an unacknowledged commit. But three tenths of the ranges lose their majority, and a commit needs three indexes and the shards of all its terms.
Promise 1 forbids acknowledging it earlier, so only the repair can be faster. It now starts after 2 s, and the gap was 3.1 to 3.4 s with 300,000 triples. One second was not chosen: while a zone is down, every stall of that length
would start unthrottled copies. Nodes that have not reported since the cluster's start keep 5 s.

## A leader whose process has ended

When the leader's zone was killed at full size, commits stopped for 599 ms, of which 500 were the election timeout. But the machine of an ended process refuses connections.
A follower that has heard nothing for two ticks now calls the leader with a message that has no effect, and takes a refusal for a resignation. The pre-vote still needs a majority that has found the same.
In the simulation the longest commit fell from about 525 ms to 208, or 232 with the whole zone. A lost machine or a partition still takes the timeout. A shorter timeout would risk the elections above.

## A handover on real machines

The working day on 24 machines had one `slow_leader` handover, from a host that withheld 0.7 cores on average to one that withheld 0.45. It left a backlog of 1 s.
A leader whose round trips are three to six times the usual one now stays for 15 s, and only a slower one leaves at once. The duration of that slowness was not recorded, so the limit is a guess.
