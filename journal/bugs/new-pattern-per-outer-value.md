# New bug: A random pattern that depends on outer values is evaluated again per joined row

**Found by** the author of the fix of [bug 26](26-pattern-evaluated-again.md), as its remainder.

**Symptom.** One solution of `{ SERVICE ?endpoint { ... } BIND(STRUUID() AS ?u) }` had a UUID per outer row.

**Cause.** A pattern that needs an endpoint, a graph or a substituted variable cannot run alone, so it received all rows.

**Fix.** `KeyedJoinStep` evaluates it once per combination of those values and keeps the first result. `FirstAggregatesStep` adds them to
its key. Both run on the coordinator, after the stages.

For `EXISTS`, the known issue was half wrong. Section 18.6 of SPARQL evaluates the substituted pattern for each outer solution, so different
values for different outer rows are right. Within one outer row, however, a group got a value per row of the patterns beside it; that is
fixed. Outer rows that agree on all variables of the pattern may still share one evaluation.

**Cost.** Such a group gets no other bindings, and its results stay until the query ends; they can spill. An `EXISTS` with a correlated
`BIND(RAND())` on 40,000 rows took 1.1 s instead of 0.1 s, in single runs on a busy machine. One with an inner `LIMIT` took as long as before.

**Test.** `RemoteAccessTest.patternThatIsNotRepeatableHasOneResultPerEndpoint` failed without the fix, as did one case each of
`RepeatabilityTest.groupAroundANestedSubqueryRunsOncePerGraph` and `groupInExistsHasOneResultPerOuterRow`. The expected failure
`service_endpoint_variable` passed, and was removed.
