# Shared shapes had exponentially many dependencies

**Found by** a reading of the SHACL code (a model).

**How it showed.** 14 levels of shapes, each of which uses the next one twice, gave 32,766 transitions in place of 28. A commit visits each transition of a changed predicate.

**Cause.** `Dependencies.addShape` built the states of a nested shape once for each way to reach it. The time was not unbounded, as the lead had it: `ShapeSyntax` refuses more than 100,000 such ways.

**Fix.** Each nested shape has one state for each monotonicity, which includes the states of all its uses. The automaton accepts the same paths. The limit remains.

**Cost.** One more state to visit for each level of nesting.

**Test.** `ShapeSyntaxTest.aSharedShapeHasItsDependenciesOnce`; `FocusValidatorTest` checks the focus nodes.
