# 94. Long seconds gave 500 in a validation

**Found by** an independent tester of assumptions about libraries (a model), on real processes.

**Symptom.** `"PT3000000000S"` or twelve fraction digits made `validate`, `bind` and writes fail with `NumberFormatException`.

**Cause.** Jena's value parsers read seconds into an `int`, in the constraints and in its report.

**Fix.** The [own evaluator](../../shacl.md#replacing-jenas-evaluator) asks Jena for no XSD value.

**Cost.** None.

**Test.** `ConstraintsTest.evaluatesAsShaclCoreSpecifies`.
