# One damaged segment discarded the whole seal of an unpublished load

**Found by** an independent tester of this release's fixes (a model), from the code. A developer (a model) reproduced it in the simulation.

**How it showed.** Three nodes had sealed a load, and its publication was on the way to the leader. The scrub of each found a flipped byte in a different segment.
The publication then never completed. The load was not acknowledged, but its gaps would also have blocked the earlier data of its ranges for good.

**Cause.** Damage is dropped once peers confirm its keys. An unpublished load has no keys in the store, so there was nothing to confirm, and each node deleted all files of the seal.
A start that verified all files did the same.

**Fix.** A seal stays until its load ends. After the publication its damage is that of any segment, and is repaired once peers have those keys. A node does not confirm
a seal again that it knows to be damaged, nor list it for `recover`. Unsealed loads are still discarded, since no publication counts on them.

The first version let a truncated segment end the node with an `InternalError` at the publication, which read each file to find its end in a partition.
A file within one partition is now not read at all, and the search in any other reports damage.

**Cost.** A node no longer seals a load again from its peers' segments after such damage. If the other seals are no majority, the load fails.
If a damaged block is at the boundary of a partition, the node still opens gaps for the whole load, and keeps its files until peers confirm them.

**Tests.** `ReplicaRepairTest.nodesRepairEachOtherIfAllFindADamagedSegmentBetweenTheSealAndThePublication` failed without the fix, and
`LsmStoreTest.aDamagedSealIsNotConfirmedAgainButStillPublished` with its first version. It was not tried on real processes.
