# New bug: One local blank node fails `EXISTS { SERVICE ... }`

**Found by** an independent tester of the query fixes (a model). A regression.

**Symptom.** 400 if the remote pattern filtered or sorted on a variable that an outer row bound to a blank node.

**Cause.** `ServiceSubstitution` refused every such occurrence. `SILENT` took that refusal for a failure of the endpoint.

**Fix.** No call is made if every solution binds the variable. Otherwise `BNODE()` replaces the node in type tests and in comparisons
with other terms. Using it everywhere would make `?s = ?s` false, so other uses still fail, now also with `SILENT`.

**Cost.** None known.

**Test.** Five new cases of `RemoteAccessTest.serviceHasTheMeaningOfItsPattern`, and `silentDoesNotIgnoreABlankNodeThatCannotBeSent`,
failed without the fix.
