# Bug 77: A chain in `GRAPH ?g` is planned as a cross product

**Found by** an independent tester of power losses (a model).

**Symptom.** A join of three patterns over one graph timed out.

**Cause.** The graph variable had no origin, so a hash join took it for a unique key.

**Fix.** A lookup records an origin for the graph position too. It supplies the number of graphs; it is not sampled for joins with other
positions. No constant was changed.

**Cost.** Plans of queries with `GRAPH ?g` can change.

**Test.** `PitfallsTest.sharedGraphVariableIsNoUniqueJoinKey` failed without the fix: the estimate was 200 rows instead of 40,000. A first
test, of the chain itself on 80,000 statements, passed without the fix and was dropped.

**Scenario.** `power-graph-variable-cross-product` failed on 0.2.0. It passes, with its control.
