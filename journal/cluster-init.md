# Creating a cluster only on request

**Problem.** Emptied nodes of a `join` list that were cut off from the other members founded a second cluster, and acknowledged writes there.
Their settings and disks equal those of a first start, so no rule at that moment can be right. A founding delay, invitations and a
[file of peers](bugs/09-second-cluster.md) had each narrowed the case without closing it.

**Decision.** Only `nunatak cluster init` creates a cluster. The exception is a standalone node, on loopback and without `join`, which never has peers.

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| A listed node does not answer | Refuse, since it may have the cluster | Asking only the reachable nodes |
| Concurrent requests | An initiator sets a flag and then asks. Nodes report earlier initiators, which are asked too | Forwarding to the first entry, which needs equal lists. Reservations, which need a release or a lease |
| Peers of a standalone node | None; one restart with `join` allows them | Keeping the file of peers, which can be lost with the directory |
| `cluster start`, which may have no token | A file in the first node's new directory, deleted after use | A setting, which a restart after a disk loss would repeat |
| A call from a cluster without a leader | Prevents an initialization. Only the first seed joins it, as in 0.3.0 | Every node joins it: it may come from a node that a recovery has removed. None joins it: emptied seeds then rejoined only if a caller still named the lost leader, so `MembershipTest` passed by timing |

**What remains.** An operator can initialize emptied nodes that are cut off from every member. The record of initiators is in memory,
so two initiators that do not list each other can both succeed if all nodes that they share restart between their calls.

**Tests.** `InitializationTest`, with 90 seeded races of requests; `FoundingTest`; `test_second_cluster` on real processes.

**Fault scenarios** need a changed set-up. At the first start of the first listed node, if it has no identity file and the launcher has the command,
run `cluster init` against it in the background. In `known-second-cluster`, the first node lists itself, because it would otherwise admit no peer.
