# New bug: `HAVING` and `ORDER BY` see an ungrouped variable as unbound

**Found by** an independent tester of clients (a model).

**Symptom.** `HAVING` dropped every group, and `ORDER BY` did not sort.

**Cause.** Jena's compiler omits the step of section 18.2.4.1 of SPARQL 1.1 that replaces such a variable by its `SAMPLE`.

**Fix.** `GroupScopes` does that for each query and subquery. Variables inside `EXISTS` are not replaced.

**Cost.** None.

**Test.** `PitfallsTest.havingAndOrderReadASampleOfAnUngroupedVariable` failed without the fix.

**Scenario.** `tester-clients-unaggregated-having-order` failed on 0.2.0. It passes, with its control.
