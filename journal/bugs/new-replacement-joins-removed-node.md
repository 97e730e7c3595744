# After `recover`, an empty node joined the cluster of a removed node

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A removed node returned and preceded the survivor in the join list. A replacement took its cluster ID and never became ready.

**Cause.** `NodeFactory.handleAnswers` took the first answer with a cluster ID.

**Fix.** It prefers answers that name a leader, and waits and logs while those that count name several clusters. If only the removed node answers, it still joins that.

**Cost.** None.

**Test.** `ForcedRecoveryTest.aReplacementJoinsTheSurvivorAndNotARemovedNodeThatIsListedFirst`, which failed before.

**Scenario.** `tester-operator-replacement-joins-removed-node` failed on 0.2.0, and passes with its control.
