# 126. Conflicts and reports named blank nodes by labels that the store lacks

**Found by** an independent tester of curation (a model), on real processes.

**Symptom.** A 409 and a SHACL report had `_:B3c11...X5Fdose1` for the stored `_:3c11..._dose1`.

**Cause.** `NodeFmtLib.strNT` encodes labels.

**Fix.** Both use `TermNodes.formatNode`.

**Cost.** None.

**Test.** `ConstraintsTest.reportsTheStoredLabelOfABlankNode` and `ShaclEvaluationTest.namesTheStoredLabelOfABlankNodeInAConflict`.
