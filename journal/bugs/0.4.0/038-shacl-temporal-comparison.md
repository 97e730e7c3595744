# 38. SHACL misordered dates and times with zones

**Found by** an independent tester of assumptions about libraries (a model), on real processes.

**Symptom.** `sh:minInclusive "2020-01-02+01:00"` committed `"2020-01-01Z"`, and valid times and `xsd:dateTimeStamp` values got 422.

**Cause.** The six range and order constraints used Jena's `NodeValue.compare`, and queries use `Comparison`.

**Fix.** The [own evaluator](../../shacl.md#replacing-jenas-evaluator) compares through `LiteralValue`, which calls `Comparison`.

One difference remains on purpose. Queries read a missing zone as UTC, and the tester expected `"2020-01-01T00:00:00Z"` to be below `"2020-01-01T05:00:00"` in SHACL too.
The W3C test `minInclusive-003` requires a violation for `"2002-10-10T12:00:00-05:00"` against the bound `"2002-10-10T12:00:00"`, which is its mirror image. No rule gives both,
so the standard decides: such a pair within 14 hours is not comparable.

**Cost.** None.

**Test.** `ConstraintsTest.evaluatesAsShaclCoreSpecifies`, and `ShaclEvaluationTest.ordersRandomLiteralsAsAFilterDoes`.
