# New bug: one node with little disk space failed every load

**Found by** an independent tester of outages (a model).

**How it showed.** One of three nodes had 200 MiB free. A load through a healthy node failed, and its message named no node. With that node killed, it succeeded.

**Cause.** Scratch files leave 256 MiB free. The loader took that refusal, like every exceeded limit, for a fault of the input.

**Fix.** The loader sends the node's parts to the others, and does not use it again in this load. It fails, naming a node, once all have refused, or after a minute if the others are down.
The refusal does not count as a lost session, because losses start early staging, which would fill the remaining space.

**Not chosen.** Status 503 would make clients of uploads retry, and the loader parse its input 25 times on a full cluster. The status stays 413, so the loader recognizes the message.

**Cost.** A load that fits on no node fails later, after each has tried. A node that runs out of space for its replicas still stops.

**Tests.** `LoadFaultTest.anotherNodeParsesThePartsOfANodeWithoutDiskSpace` and `aLoadFailsOnceEveryNodeHasLackedDiskSpace` failed without the fix.
