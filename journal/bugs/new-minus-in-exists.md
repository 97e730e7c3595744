# New bug: `EXISTS` does not substitute into the right operand of `MINUS`

**Found by** an independent tester of this release's fixes (a model).

**Symptom.** `NOT EXISTS { ?target a :Target MINUS { ?drug :binds ?target } }` held for a drug that binds only some targets.

**Cause.** The scope of a `MINUS` had only the variables that both operands share, so the enclosing `EXISTS` did not pass `?drug`.

**Fix.** The other variables of the right operand are mentioned and sensitive slots of that scope. They do not count as shared.
A variable of both operands still does, although literal substitution would remove it. This first fix had a gap: if no shared variable is bound in
every solution of both operands, the right one runs alone and is joined with the outer values, so its own filters do not see them.

**Cost.** Such an `EXISTS` cannot run alone as a semi-join. Not measured.

**Test.** All five cases of `FunctionsTest.existsSubstitutesIntoTheRightOperandOfMinus` failed without the fix.

**Scenario.** `breaker-clients-minus-in-exists` passes, with its control.

## Operands that share only optional variables

**Cause.** Besides that gap, the substitution binds an outer variable in every row, so an operand seemed to bind it in solutions that do not.

**Fix.** `CorrelatedMinus` lets each operand record in a hidden copy whether it has bound a shared variable itself. The right operand then
receives the rows like any other pattern, and a filter on the copies tests the overlap. Passing only the outer values into it was rejected:
that loses whether it binds them, and compares every pair of solutions. A `MINUS` without outer variables keeps its hash join.

**Cost.** Up to two more slots per shared variable. A `SERVICE` in such an operand is called once per outer value of a shared variable.

**Test.** `DifferentialTest.existsAgreesWithNaiveSubstitution` failed without the fix. Its generator, `RandomSubstitution`, nests all group
operators and evaluates them naively. Before the fixes of `EXISTS`, 9 of 1,200 local runs and 8 of 300 with `SERVICE` differed; after them,
1 of 62,000. That one filters on a `BIND` that assigns an error to an outer variable, for which SPARQL defines no result, and it was left.
The expected failure `minus_filter_in_exists` passed, and was replaced by a case of `FunctionsTest`.
