# Bug 34: Pages sorted on all variables omit and repeat rows

**Found by** an independent tester of queries (a model).

**Symptom.** With `5`, `5.0` and `5.00` in a sorted column, the pages did not add up to the result.

**Cause.** Rows that tied on all keys kept their order of arrival, which differs between runs.

**Fix.** A sort is a list of `SortPass`es: all keys by value, then all keys by term. The in-memory sort, the splitters and the top-k buffers
use the same list. `MIN` and `MAX` compare by term too.

**Cost.** Tied rows whose IDs differ are decoded once more. A sort of over 16,384 rows decodes the rows that equal a splitter twice. Not
measured.

**Test.** `OrderingTest.pagesOfEqualValuesAddUpToTheResult` failed without the fix.

**Scenario.** `queries-paging-equal-values` failed on 0.2.0. It passes, with its control.
