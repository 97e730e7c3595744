# New bug: The substitution into a `SERVICE` changes `MINUS` and breaks `BIND`

**Found by** an independent tester of this release's fixes (a model). The [fix for `SERVICE` in `EXISTS`](new-service-in-exists.md) caused it.

**Symptom.** A `MINUS` whose operands share no variable removed all rows, and `BIND(... AS ?outer)` got 400 from the endpoint.

**Cause.** `VALUES` bound the outer variable at the start of every group that enclosed a mention of it.

**Fix.** `ServiceSubstitution` joins only the group that binds the variable, and does so at its end if it has a `MINUS` or assigns the
variable. Expressions read a fresh variable. Writing the term in place of the variable was rejected, since `BOUND`, `AS`, `VALUES` and
predicates do not accept every term.

From the same tester: an extension aggregate inside `SERVICE` got 400, because `Repeatability` compiled it. It now counts as not repeatable.

**Cost.** An endpoint that evaluates in the written order restricts such a group only at its end.

**Test.** Four new cases of `RemoteAccessTest.serviceHasTheMeaningOfItsPattern`, and `serviceReceivesAnExtensionAggregate`, failed without the fixes.

**Scenario.** `breaker-clients-service-exists-minus-bind` and `breaker-clients-service-custom-aggregate` pass, with their controls.
