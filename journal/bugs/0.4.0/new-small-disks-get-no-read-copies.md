# New bug: A small disk got no read copies, or never compacted them

**Found by** a developer (a model), when the scenario of a load that overfills read copies could no longer inject its trigger. No release has this bug.

**How it showed.** A node without replicas and with a disk of 24 MiB made no read copies; 0.4.0 makes them.

**Cause.** [The disk account](new-writers-bypass-disk-limit.md) keeps 32 MiB for the deletions and compactions of replicas. Two users without replicas got that floor too:

| User | Effect | Fix |
|---|---|---|
| The derived data of a node without replicas | No space under 32 MiB | It leaves 4 MiB, unless its host has another node |
| The store of the read copies, also in `copy-dir` | No compaction of adds and no spill under 32 MiB of free space | Its account has the space that derived data may use; the copies' budget still admits each compaction |

A node reports its derived data as free, so it can still be given a replica. The floor then rises, and the derived data shrinks.

**Wrong attempt.** The first fix kept 32 MiB on log voters too, and the scenario still made no copies: all five of its nodes vote. The log has no compactions, and the leader admits commits from the reported space.

**Test.** `CopyBudgetTest.aNodeWithoutReplicasCreatesAndCompactsCopiesOnASmallDisk` failed without either part. The scenario passes unchanged.
