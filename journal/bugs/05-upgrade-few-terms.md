# Bug 05: The upgrade from 0.1.0 discards all replicas of a range whose nodes hold no terms

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** In a cluster of six nodes with five stored terms, the three nodes of one replica group renamed their
intact directories to `*.damaged` at their first start. Their ranges never returned.

**Cause.** A checkpoint of 0.1.0 has no term counts, so the node guessed: statements but no terms meant a lost lexicon.
That holds only for a node with all shards. All replicas of a group guess alike.

**Fix.** The node looks for evidence instead. If all shards that it serves are empty, it scans its statements for an ID of
one of those shards. Only such an ID shows that the lexicon is lost. The suggested fix, to expect terms only on a node
with all shards, would have missed a deleted lexicon in every larger cluster. A missing `lexicon` directory is no
evidence, because some copy tools omit empty directories.

A deleted lexicon of 0.1.0 stays unnoticed if none of the node's own statements uses its shards.

**Cost.** One scan of the node's statements, at the first start after the upgrade, on a node without any term.

**Test.** `UpgradeTest` opens the new fixture `0.1.0-6-nodes-few-terms`. Release 0.2.0 quarantines the directories of three nodes on it.
`operator-upgrade-few-terms` failed on 0.2.0, and passes now, as does its control.
