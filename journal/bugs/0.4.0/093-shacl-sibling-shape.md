# 93. Bound sibling shapes made every write fail with 500

**Found by** an independent tester of reports (a model), on real processes.

**Symptom.** `NullPointerException` for a sibling of `sh:qualifiedValueShapesDisjoint` whose parent had neither a target nor a type.

**Cause.** Jena had not parsed that shape, and looked it up during the evaluation.

**Fix.** `ShapeCompiler` compiles the siblings with the constraint that needs them.

**Cost.** None.

**Test.** `ConstraintsTest.evaluatesAsShaclCoreSpecifies`.
