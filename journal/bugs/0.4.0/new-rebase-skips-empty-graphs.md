# A rebased replacement undid half of a commit

**Found by.** An independent tester of loads (a model), in the unreleased fix of [109](109-replacement-always-conflicts.md).

**How it showed.** `load --replace-named-graphs` had an existing graph and a new one, and an update moved a statement from the first to the second. The load restored it in the first and left it in the second, which no order of the two commits gives.

**Cause.** `BulkWriter` took the replaced graphs from the quads that it retracted, so a graph that was empty at the base snapshot got no correction. That includes an empty default graph, and all graphs of a joined loader that had only new ones.

**Fix.** The session passes the writer the graphs that it reads, and reports them even without a retraction. If all graphs of the whole load were empty, nothing can collide, and it is published without a condition, as before.

**Cost.** The `ReplaceGraphs` record also lists the empty graphs, with one ID each.

**Test.** `ReplacementRebaseTest.revertsTheEditsOfAGraphThatWasEmpty`.
