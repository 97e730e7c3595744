# New bug: A filter in `SERVICE` in `EXISTS` does not see the outer row

**Found by** an independent tester of clients (a model).

**Symptom.** `NOT EXISTS` was true for every row, so a `DELETE` removed all of them.

**Cause.** Only the variables that the remote pattern binds were sent, and only for a join. A variable that it merely reads stayed unbound.

**Fix.** The variables that an expression, `OPTIONAL` or `MINUS` of the remote pattern reads where they may be unbound are sensitive slots
of the operator. If `EXISTS` substitutes one, a `VALUES` clause binds it at the start of each group that mentions it. Subqueries of the
remote pattern are left alone. A blank node cannot be sent, and fails the call.

**Cost.** One call per distinct value of such a variable.

**Test.** Three new cases of `RemoteAccessTest.serviceHasTheMeaningOfItsPattern` failed without the fix.

**Scenario.** `tester-clients-service-in-exists` failed on 0.2.0. It passes, with its control.
