# 40. `sh:pattern` with the flag `q` matched nothing

**Found by** an independent tester of assumptions about libraries (a model), on real processes.

**Symptom.** Valid values got 422, and under `sh:not` invalid ones committed. Valid XPath patterns such as `^\i\c*$` could not be bound.

**Cause.** Jena compiled the pattern with `java.util.regex` first, and returned it quoted; it was then quoted again.

**Fix.** `ShapeCompiler` reads `sh:pattern` and `sh:flags` from the shapes graph.

**Cost.** None.

**Test.** `ConstraintsTest.evaluatesAsShaclCoreSpecifies`.
