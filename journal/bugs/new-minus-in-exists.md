# New bug: `EXISTS` does not substitute into the right operand of `MINUS`

**Found by** an independent tester of this release's fixes (a model).

**Symptom.** `NOT EXISTS { ?target a :Target MINUS { ?drug :binds ?target } }` held for a drug that binds only some targets.

**Cause.** The scope of a `MINUS` had only the variables that both operands share, so the enclosing `EXISTS` did not pass `?drug`.

**Fix.** The other variables of the right operand are mentioned and sensitive slots of that scope. They do not count as shared.
A variable of both operands still does, although literal substitution would remove it. Not covered: if no shared variable is bound in
every solution of both operands, the right one runs alone and is joined with the outer values, so its own filters do not see them.

**Cost.** Such an `EXISTS` cannot run alone as a semi-join. Not measured.

**Test.** All five cases of `FunctionsTest.existsSubstitutesIntoTheRightOperandOfMinus` failed without the fix.

**Scenario.** `breaker-clients-minus-in-exists` passes, with its control.
