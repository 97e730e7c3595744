# New bug: `SERVICE SILENT` drops the solutions of a healthy endpoint

**Found by** an independent tester of clients (a model).

**Symptom.** `MINUS { SERVICE SILENT ... }` removed nothing, with status 200, if the endpoint was an outer variable or the remote pattern had 300,000 solutions.
A variable endpoint in two shapes of `OPTIONAL` likewise bound nothing.

**Cause.** A `SILENT` pattern has no certain variable, so under `MINUS` it runs alone, without its bindings and its endpoint. In the `OPTIONAL`s, scoping hides the
endpoint. `SILENT` then ignored the unbound endpoint or the response limit as a failure of the call.

**Fix.** An endpoint that no input row of the plan can bind gets 400, and a result that is too large 413, also with `SILENT`. A row that merely leaves
the endpoint unbound is still ignored. Passing the endpoint through scopes like a substituted variable was rejected, because it changes what filters see.

**Cost.** These queries fail instead of getting their right answer; `FILTER NOT EXISTS` gets it. `SERVICE SILENT ?x` with no binder of `?x` fails too.

**Test.** `RemoteAccessTest.silentDoesNotIgnoreAnEndpointThatIsOutOfScope` and `silentDoesNotIgnoreAResultThatIsTooLarge` failed without the fix, as did both scenarios of the tester.
