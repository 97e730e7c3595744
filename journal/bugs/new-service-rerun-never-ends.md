# New bug: A query with `SERVICE` in `EXISTS` runs again without bound

**Found by** an independent tester of the query fixes (a model). A regression of [the fix of blank node labels](new-service-blank-node.md).

**Symptom.** 600 rows ended in 504 or 413 if a substituted value, such as `RAND()` or a remote blank node, differed in each run.

**Cause.** `ServiceCallLog` counted conflicts per substituted value, so each run began at zero.

**Fix.** It counts them per pattern. After two, a new value inherits the combined inputs of the last conflict. After four, each
evaluation is one call without bindings, which cannot conflict. The first attempt had only that bound; it needs the whole pattern,
which a large endpoint cannot return.

**Cost.** Such a query runs at least three times.

**Test.** Both cases of `RemoteAccessTest.rerunsEndIfSubstitutedValuesDifferInEachRun` timed out without the fix.
