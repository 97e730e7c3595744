# New bug: A node with the only copy quarantines its store once another node is a member

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A recovered sole survivor, from which a new node was still copying, started without one segment. It renamed
all its directories to `*.damaged`, and putting the file back did not help.

**Cause.** A node refused to start only if it knew no peer or the replication factor was 1. A peer is not a copy.

**Fix.** The marker of a replication factor of 1 now also exists while the node is the only filled replica of any range. It
does not depend on the checkpoint, which may be old or be the damaged file. It is written only by a node that has caught
up, because a replay may pass through the time when the node was alone.

**Cost.** For up to 200 ms after its ranges have got a second replica, a damaged node still refuses to start.

**Test.** `ReplicaRepairTest.aNodeWithTheOnlyCopyKeepsItsFilesWhileANewNodeCopiesThem` fails without the fix. The tester's
scenario failed before it, and passes now, as does its control.
