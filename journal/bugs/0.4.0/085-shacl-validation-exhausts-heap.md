# 85. One small write to a bound graph exhausted the heap

**Found by** an independent tester of assumptions about libraries (a model), on real processes.

**Symptom.** 6,000 values outside an `sh:in` of 2,000 IRIs, or a path of four steps over 120 authors, ended the node with `OutOfMemoryError`.

**Cause.** Jena kept every result with its formatted message, and collected the values of a path with duplicates, outside any memory account and deadline.

**Fix.** The [own evaluator](../../shacl.md#replacing-jenas-evaluator) keeps one verdict per shape and node, and sets of path positions, in the request's account. Results are produced only until the report is full.

**Cost.** It is on the path of every validated write; its speed was not measured with this change.

**Test.** `ShaclEvaluationTest.answersWithinItsTimeout`, which also covers nested property shapes with the same growth.
