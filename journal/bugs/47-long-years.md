# Bug 47: A dateTime with a year beyond 32 bits cannot be cast

**Found by** an independent tester (a model).

**Symptom.** `xsd:date("-13798000000-01-01T00:00:00Z"^^xsd:dateTime)` was unbound. Such a literal also failed comparisons and `YEAR`, and
sorted among unknown types.

**Cause.** Saxon's years are 32-bit integers, so the literal had no value.

**Fix.** `TimeValue` shifts the year by whole 400-year cycles and keeps the offset. Casts, comparisons, sort keys and the SPARQL accessors
use it. Arithmetic remains an error, as documented, and so do the `fn:` accessors.

**Cost.** None.

**Test.** Nine new cases of `function-cases.txt` and `OrderingTest.yearsOfAnySizeAreOrderedAndFiltered` failed without the fix.

**Scenario.** The bug has none.
