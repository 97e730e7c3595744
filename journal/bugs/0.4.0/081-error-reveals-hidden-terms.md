# 81. An error message revealed whether a hidden graph has a term

**Found by** an independent tester of permissions (a model), on real processes.

**Symptom.** Each row of a query failed with its own message, through a variable search or a variable `SERVICE` endpoint. The message was that of the guess exactly if a hidden graph had it.

**Cause.** The first failing row follows term IDs, and whether any is reached follows the plan. So neither a neutral message nor a sorted input suffices: an `ASK` ends at its first row.

**Fix.** Without `--storage-order`, these failures no longer depend on rows. An invalid search is an error of its expression. A `SERVICE` without `SILENT` is checked before the query runs, and refused if its host is not allowed or its endpoint is a variable.
The host is also checked before the inputs of a call, whose refusal `SILENT` does not ignore.

That left the size limits. A second look reproduced the leak in one request: the guess exceeded the limit of a normalization, the decoys one of memory, and the 413 named the first.
Making these errors of an expression would silently drop rows, so `Evaluation.runPlan` gives such a user one message for every limit that an evaluation exceeds.

Whether a limit is exceeded at all, and the calls to an allowed host, can still depend on hidden data, as the manual of 0.4.0 says. Six `ASK` queries that were meant to end before or after a failing row showed no difference, which proves nothing.

**Cost.** Such a user needs `SILENT` for a variable endpoint, gets no 400 for a malformed search in a variable, and is not told which limit a query has exceeded.

**Test.** `GraphPermissionsTest.failsQueriesIndependentlyOfHiddenTerms`, and the process test `limit_reveals_hidden_term`.
