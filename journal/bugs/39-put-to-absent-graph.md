# Bug 39: A `PUT` to an absent graph writes into other graphs

**Found by** an independent tester of clients (a model).

**Symptom.** A `PUT` whose quads all named another graph got 201 if its target had no statements.

**Cause.** The check was part of clearing the target, which an absent graph skips.

**Fix.** Every `PUT` with a document has the check. It interns the graph's IRI, because an absent graph may have no ID yet.

**Cost.** A `PUT` to a new graph interns its IRI before the document's terms.

**Test.** `RequestValidationTest.refusesToReplaceAGraphWithTheQuadsOfAnother` with an absent graph failed without the fix.

**Scenario.** `clients-put-to-absent-graph` failed on 0.2.0. It passes, with its control.
