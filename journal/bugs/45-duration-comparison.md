# Bug 45: Comparable durations give an error

**Found by** an independent tester of queries (a model).

**Symptom.** `P6M > P180D` was an error, so a filter dropped the row.

**Cause.** n months were bounded by 28n and 31n days.

**Fix.** Both durations are added to the four reference dates of XML Schema, and are ordered if all four agree.

**Cost.** None.

**Test.** Four new cases of `function-cases.txt` failed without the fix.

**Scenario.** `queries-duration-comparison` failed on 0.2.0. It passes, with its control.
