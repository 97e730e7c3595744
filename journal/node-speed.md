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
- **The round trip** covers a slow network, which no timer sees. It is not sampled while the node's own traffic fills its link.
- **Relative to the median, and bounded.** An overload of all nodes marks none. Slow, cold and unreachable nodes together are at most a third, for which a cluster is sized anyway; a tenth can be slow in any case.
  The first bound was a fifth. But on 12 real machines, 15 to 25% of the hosts were slow at a time, and two slow gateways of 42 at full weight get 5% of the queries and set the p99.
- **A delay rises at once, and halves in 3 s.** An avoided node has less to do and looks faster, so it would otherwise oscillate.
- **The leader compares itself with the voters only**, needs twice their delay plus 4 ms for 1.5 s, and prefers a successor that is not slow.
  The timer has a thread of its own, so the leader's queue of work does not count. A successor of a slow leader waits 30 s before it does the same.

The measure needs cluster version 6. Until an upgrade is finalized, no node counts as slow.
