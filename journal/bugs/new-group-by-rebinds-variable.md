# New bug: `GROUP BY (LCASE(?name) AS ?name)` drops rows

**Found by** an independent tester of clients (a model).

**Symptom.** Only the rows whose value the expression leaves unchanged were counted.

**Cause.** Jena does not check the scope of an assignment in `GROUP BY`, and an assignment to a bound slot acts as a filter.

**Fix.** `GroupScopes` refuses the query, as the same assignment is refused in `BIND` and `SELECT`. `(?v AS ?v)`, which was right, stays
allowed. From the same report: `DESCRIBE` without `WHERE` now reads its `VALUES`.

**Cost.** None.

**Test.** `PitfallsTest.groupKeyCannotReuseAVariableOfThePattern` and `describeWithoutAPatternReadsItsValues` failed without the fix.

**Scenario.** `tester-clients-group-by-rebinds-variable` failed on 0.2.0. It passes, with its control.
