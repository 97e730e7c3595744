# 94. Long seconds gave 500 in a validation

**Found by** an independent tester of assumptions about libraries (a model), on real processes.

**Symptom.** `"PT3000000000S"` or twelve fraction digits made `validate`, `bind` and writes fail with `NumberFormatException`.

**Cause.** Jena's value parsers read seconds into an `int`, in the constraints and in its report.

**Fix.** The [own evaluator](../../shacl.md#replacing-jenas-evaluator) asks Jena for no XSD value. The comparison of a duration with a long fraction also needed the fix of bug 57.

**Cost.** None.

**Test.** `ConstraintsTest.evaluatesAsShaclCoreSpecifies`.
