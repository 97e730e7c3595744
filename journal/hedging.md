# Hedging reads

## Problem

Clients of other nodes may stall at most 250 ms when one node is paused. `nunatak verify` measured 373 ms,
and up to 988 ms in earlier series.

## Causes

| Fault | Found by | Fix |
|---|---|---|
| A read was hedged only if its node had answered nothing since the read was sent. A node that answered another request and then stopped held the read until the leader suspected it | Reading the code | Silence is judged per interval, and a short read is hedged whatever its node does |
| Long reads were not hedged until then either, and short queries send some | Reading the code | After 60 ms of silence the node is pinged, and after 120 ms the read is hedged. A node that is busy with a long read answers the ping, so analytic work is not doubled |
| Two replicas lagged and the third was dead. The chain of backups ended at the dead one | Simulation, about 1 seed in 300 | A replica that refused is asked again every 50 ms |

## The delay

The delay was five times the mean latency, and at least 15 ms. It now follows the 97th percentile, from
5 ms, which bounds the added messages to 3% on any network. Above 100 ms the cluster is overloaded, and a
node that still answers is hedged only after 150 ms. A node that has been over twice as slow as the mean
gets fewer reads, and the penalty halves every 250 ms.

We expected a lower p99 on noisy machines, and did not get one. On 15 healthy machines, with both rules
alternating in the running nodes, p99 inside the nodes was 32 ms before and 31 ms after with 15 clients,
54 and 58 ms with 90, and 140 ms for both with 300. The tail there probably comes from the gateway's own run queue and
from the deepest plans, not from single late replies. The percentile stayed because it needs no constant
that depends on the network.

## Result

Each row is one run, at commit 9b01144. Clients were on other nodes than the faulty one, and no request
failed on the separate machines.

| Setting | Faults on nodes other than the leader | Longest request, ms |
|---|---|---|
| 15 two-core machines, 400 queries/s | 7 pauses of 3 s and a kill | 59 |
| 14 of them, 240 queries/s and 120 commits/s | 9 pauses, 3 of them of log voters | 94 |
| `verify`, 7 nodes and their clients on 8 cores | 6 pauses; 6 kills | 179 to 466; 365 to 693 |
| `verify`, 5 nodes on the same cores | 10 pauses | 99 to 321, and twice 2,500 |

The limit holds on separate machines with spare CPU. The stalls of 2.5 s were not routed reads: the
verifier's short query ran in distributed stages, which gave up on a paused node only after 2 s. Commit
610adf0 shortens that to 150 ms; this run was not repeated. The other
misses on the shared 8 cores were not traced.
