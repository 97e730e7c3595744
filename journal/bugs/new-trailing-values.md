# New bug: A trailing `VALUES` is ignored for a variable that `SELECT` assigns

**Found by** an independent tester of clients (a model).

**Symptom.** `SELECT (?o + 1 AS ?x) { ... } VALUES ?x { 2 }` also returned rows with other values of `?x`.

**Cause.** SPARQL 1.1 joins that clause before the assignments, and forbids assigning a variable in scope. Jena checked this only in a
grouped query, and the assignment replaced the value.

**Fix.** Such a query or subquery gets 400, as the grouped form did. Joining after the assignments, which issue 215 of `w3c/sparql-query`
proposes, was rejected: expressions would no longer see the values, as they do in released versions.

From the same report: `GROUP_CONCAT` returned the internal label of a blank node. The standard defines it by `CONCAT`, so that is now an error.
IRIs and numbers are still concatenated by their `STR`.

**Cost.** None.

**Test.** `refusesToAssignAVariableOfTheTrailingValues` and `concatenationOfABlankNodeIsAnError` of `FunctionsTest` failed without the
fix. There is no scenario.
