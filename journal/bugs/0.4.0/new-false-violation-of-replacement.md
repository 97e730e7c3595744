# A valid replacement failed with a SHACL violation after a valid edit

**Found by.** A reading of the fix of [109](109-replacement-always-conflicts.md), and an independent tester of loads (a model), who reproduced the first case.

**How it showed.** With `sh:maxCount 1` on a label, an update changed one label while `load --replace` was being validated. The load failed with a violation that neither its input nor any snapshot had.
A rebased load also failed if it added a value to a graph that it did not replace, after an edit had removed the previous value.

**Cause.** The validation catches up with the log beyond the position of the collision check. There it saw the load's rows on top of a colliding edit, a state that cannot commit.
In the second case, all graphs were first validated at the base snapshot, which the correction restores only in the replaced ones.

**Fix.** A violation after the requested position makes the check pending, as it does for a transaction. The leader then asks for a new validation, which looks for collisions first.
A rebased load validates the replaced graphs at the base snapshot, and the others at the current one. No real violation was missed before, because the later steps validated the changes of the other graphs.

**Cost.** A rebased load with bound shapes reads its staged rows twice, and validates each once. If the first collision arrives during the validation, that starts again while the leader holds the writers of the graphs, for at most 10 s.

**Test.** `LoadCheckerTest`, and the two tests of an add to another graph in `ReplacementRebaseTest`.
