# 81. An error message revealed whether a hidden graph has a term

**Found by** an independent tester of permissions (a model), on real processes.

**Symptom.** Each row of a query failed with its own message, through a variable search or a variable `SERVICE` endpoint. The message was that of the guess exactly if a hidden graph had it.

**Cause.** The first failing row follows term IDs, and whether any is reached follows the plan. So neither a neutral message nor a sorted input suffices: an `ASK` ends at its first row.

**Fix.** Without `--storage-order`, these failures no longer depend on rows. An invalid search is an error of its expression. A `SERVICE` without `SILENT` is checked before the query runs, and refused if its host is not allowed or its endpoint is a variable.
The host is also checked before the inputs of a call, whose refusal `SILENT` does not ignore.

Failures at a size limit, such as that of a computed string, and those of a call to an allowed host still depend on the order of rows. The manual lists both. Making them errors of an expression would silently drop rows.

**Cost.** Such a user needs `SILENT` for a variable endpoint, and gets no 400 for a malformed search in a variable.

**Test.** `GraphPermissionsTest.failsQueriesIndependentlyOfHiddenTerms`.
