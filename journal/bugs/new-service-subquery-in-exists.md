# New bug: `EXISTS` does not substitute into a subquery inside `SERVICE`

**Found by** an independent tester of the fixes of `EXISTS` (a model); 0.2.0 has it too.

**Symptom.** The result differed from that of the same pattern without `SERVICE`.

**Cause.** `ServiceSubstitution` opened no group for `{ SELECT`, so the values went to the enclosing group, outside a `MINUS` or `OPTIONAL`
whose operand the subquery is. It substituted nothing inside a subquery, whereas the local evaluation substitutes the projected variables.

**Fix.** It is now a recursive descent, which narrows the substituted names at each projection. `RemoteVariables` finds the sensitive
variables of subqueries too. An expression reads `COALESCE(term)`; the fresh variables of the [earlier fix](new-service-exists-minus-bind.md)
would have changed `DISTINCT *`, and are out of scope after a grouping. `BIND` and `VALUES` are restricted by a filter, since a join would bind
what they leave unbound. More variables are now substituted, so a local blank node matches nothing instead of failing the call, unless an
expression reads it. `(... AS ?outer)`, which SPARQL leaves undefined, is compared after a remote `LIMIT` but before a local one.

**Cost.** A subquery with `LIMIT` that projects an outer variable is called once per value of it.

**Test.** `RemoteAccessTest.serviceInExistsAgreesWithNaiveSubstitution` and four new cases of `serviceHasTheMeaningOfItsPattern` failed
without the fix. The expected failure `service_subquery_in_exists` passed, and was removed.
