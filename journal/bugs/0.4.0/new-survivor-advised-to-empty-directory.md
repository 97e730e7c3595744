# A recovered survivor advised emptying its data directory

**Found by.** An independent tester (a model), who saw it once.

**How it showed.** A survivor that started beside the removed nodes logged "to join the other cluster, empty the data directory" 2 s before it became the leader. The removed nodes then stopped, so that directory was the only one that could start.

**Cause.** `LeaderSearch` gave that advice whenever it found only the leader of another cluster. Before its first election, a survivor does.

**Fix.** The warning tells a survivor to keep its directory, and any other node to start with a new one. It no longer advises a deletion.

**Cost.** None.

**Test.** None; only the text changed. The same review noted that `ForcedRecoveryTest.aReplacementJoinsTheSurvivorAndNotARemovedNodeThatIsListedFirst` could pass with a stopped removed node. It now asserts that this node runs.
