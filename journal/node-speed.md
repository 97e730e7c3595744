# One measure of a node's speed

## Problem

At full size, the hosts of 7 of 48 machines withheld over half of their CPU demand. The query p99 by receiving node ranged
from 67 to 570 ms, and a leader on such a host kept leading. Release 0.5.0 had five measures, and none acted on that:

| Measure | Why it failed |
|---|---|
| The minimum of nine pings, for relays and the leader | A node that pauses half of the time answers half of its pings at once. A leader that paused for 200 of every 400 ms was still leading after 40 s |
| The hypervisor's steal counter, averaged over 30 s | It only ranked new relays. It misses containers, a busy neighbour process and the collector |
| Each reader's latency tables, for replicas, holders and voters | A node sends each of 47 others too few requests, and must suffer the delay to learn it |

## Design

Each node measures its own *delay*: the mean lateness of a 10 ms timer, plus half of the shortest of nine round trips to three nodes of its zone.
It sends that with its statistics, once a second. The leader compares all delays, and its heartbeats list the slow nodes with their speeds.

- **A timer sees every pause; pings see a few.** With pauses of 30 ms for half of the time, one probe has a mean of 15 ms and a deviation of 26, so ten pings a second need many seconds.
  A late timer also counts the samples that it has missed, each with its own delay, or a long pause would count like a short one.
- **The median of five windows of 400 ms**, so one collection of any length marks no node.
- **The round trip** covers a slow network, which no timer sees. While either end's own traffic fills its link, the shortest round trip so far counts instead. A node pings three times a second, and ten times after a slow answer.
- **Relative to the median, and bounded.** An overload of all nodes marks none. Slow, cold and unreachable nodes together are at most a third, for which a cluster is sized anyway; a tenth can be slow in any case.
  The first bound was a fifth. But on 12 real machines, 15 to 25% of the hosts were slow at a time, and two slow gateways of 42 at full weight get 5% of the queries and set the p99.
- **A delay rises at once, and halves in 3 s.** An avoided node has less to do and looks faster, so it would otherwise oscillate.
- **The leader compares itself with the voters only**, needs twice their delay plus 2 ms for 1.5 s, and prefers a successor that is not slow.
  The timer has a thread of its own, so the leader's queue of work does not count. A successor of a slow leader waits 30 s before it does the same.

The measure needs cluster version 6. Until an upgrade is finalized, no node counts as slow.

## Clients

No hedge bypasses a slow gateway, so a node tells HAProxy a weight: its speed to the fourth power, at least 1%, and 0 without ranges.

| Option | Outcome |
|---|---|
| A port for HAProxy's `agent-check` | Chosen. It is the only way in which a server can set a weight. The check has no TLS, so the port is off by default and tells nothing else |
| A 404 from `/health`, which drains a server | Not built. It is all or nothing, so a warm-up cannot rise, and a drained node is not used even if the others fail |
| `balance leastconn` | Not used. It chooses an idle server whatever its weight, and an avoided node is always idle |
| Marking a node as down after one failed connection | Removed. When 400 clients started, slow TLS handshakes removed all nodes in turn |
| Another weight for updates | Not built. Dedicated voters could evaluate updates, but every commit waits for them. A proxy also cannot tell an update from a query without reading the form |

## Results

`PausedNodesBenchmark` simulates 21 nodes with a round trip of 3 ms, 333 queries/s of two reads and 333 commits/s. Three nodes pause for half of the time, for 30 ms on average, and the others for
a twentieth, for 5 ms. Clients draw a node by weight, without HAProxy's second draw. The p99 in ms, over four seeds:

| | Queries | Commits |
|---|---|---|
| No pauses | 16 | 19 |
| Only the short pauses | 25 to 28 | 31 to 36 |
| All pauses, without the measure, random nodes | 96 to 144 | 97 to 123 |
| With the measure, random nodes | 106 to 115 | 104 to 113 |
| With the measure and weights | **28 to 29** (1.8 times) | **34 to 39** (1.8 to 2.1 times) |

So the whole gain in p99 comes from moving clients. The measure alone lowered the median in the two seeds in which that was worst, from 15 to 12 ms.
Replacing the probes' own latency table by `PeerHealth` changed nothing beyond the noise: 28 and 30 ms, against 30 in both of two seeds.

Most of what remains is the short pauses of all nodes, the gateway's and the leader's among them, which no choice of nodes avoids.
The shared machine had a load average of 150 to 300, at which a first attempt with 21 real processes timed out without any pause.

**On 48 machines** with 1 billion triples (one run, before the calibration below), the median delay was 1.2 ms. Three to seven nodes were slow at a time, on the hosts that withheld most.
Through HAProxy, the query p99 of the worst 10 s was 92 ms beside commits, and 158 in the working day.

| Withheld share of the CPU demand | Delay, ms | Query p50 at that node, ms |
|---|---|---|
| 1 to 18% | 1 | 15 to 17 |
| 30% | 1 to 2 | 18 to 23 |
| 46% | 3 to 4 | 39 |
| About 70% | 4 to 7 | Not measured |

We had guessed at 15 ms for the worst hosts. So the first constants left such a node a weight of 5 to 40%, and no leader would have handed over. Speeds now scale
with 2 ms of work instead of 5, which makes a speed about the share of CPU time that the host grants. The margins were halved.

**At full size**, 12 billion triples with queries and commits but no large joins or load (one run), the query p99 of the worst 10 s was 57 ms through HAProxy, and 103 with random nodes.
That of commits was 53 and 94. The first 10 s of queries after the load had 430 ms.

**On 21 real processes** of an otherwise idle machine with 32 cores (23a14cd8), with the same pauses, 1,000 queries/s and 500 commits/s through HAProxy, in alternating periods of 30 s:

| p50; p99 in ms | Without pauses | With them | Ratio of the p99 |
|---|---|---|---|
| Queries | 12; 29 and 11; 26 | 13; 42 and 14; 45 | 1.4 and 1.7 |
| Commits | 27; 40 and 27; 40 | 31; 61 and 33; 65 | 1.5 and 1.6 |

On a machine that other programs shared, the ratios had been 1.5 and 2.7, the latter from one stall of 240 ms.

Then the leader's zone was killed for 15 s. 42 requests failed, all sent in the second of the kill, and the next second's p99 was normal. While its 7 nodes restarted on the same cores, in 7.2 s,
one second had three times the usual p99, and the others at most 2.4 times.

## What failed

- **An overloaded leader looked slow** in the simulation, because its pings queued behind its own packets, and it handed over. The real transport already reported such congestion; the simulated one now does too.
- **Saturated links ended two leaderships** on real processes. A congested node only stopped sampling, so it kept a stale value, and the leader did not notice a link that a follower filled. The followers' delays in that comparison are now also their recent peaks.
- **Three retries were too few.** When a zone was killed at full size, 362 queries and 196 commits failed, some with HAProxy's own 503. A dead node has no request in progress, so it wins the second draw until its checks fail.
  With 14 of 42 stub servers stopped, 84 of 2,177 requests got that 503; with 20 retries, none of 2,048. Requests in progress on a killed node still fail: repeating even a query could let one that crashes nodes reach them all.
- **A zone that returned after an election counted as warm** until its first statistics, because the new leader had no old ones to expire. Three of its nodes became a relay within a second.
- **When all delays rise, the first nodes to report are slow for a second.** That changed relays for nothing, so a relay is replaced only below a speed of 0.6.

## What remains

- **A range with two slow replicas** delays every commit to it. With a fifth of the hosts slow, that is one group in ten. Episodes last 10 to 60 s, too short to move data.
- **Log voters are not replaced for slowness.** A host that is slow for most of ten minutes should lose its vote: keep a long average in `SlowNodeDetector`, and rank by it in `LogVoterPolicy`.
- **A slow gateway still runs the queries that reach it**, so clients that choose nodes at random gain little. It could forward them as a dedicated node does, in `QueryRouter.listDelegates`, for one more round trip.
- **Of the commands, only `load` chooses nodes**, and it avoids slow ones. The others use their endpoint, which can be the load balancer.
- **`LagDetector` is still separate.** It finds replicas that apply the log late, as after a slow fsync, which no timer sees.
- **A zone that is down for over `repair-delay` is repaired**, although it will almost certainly return. A longer delay for a whole zone would save copying a third of the data twice, at the price of a longer time with two copies.
