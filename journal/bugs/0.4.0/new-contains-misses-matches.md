# Several forms of `bif:contains` matched nothing

**Found by** an independent tester of the fix of [bug 29](029-contains-ignores-graph.md) (a model), who reported three forms.

**How it showed.** `bif:contains(...) IN (1)`, a comparison with an `xsd:int`, and a search of a computed variable after a property path gave no rows.

**Cause.** The fix of bug 29 recognized single shapes: a call beside a constant of three datatypes, and triple patterns that are the right operand of a join.
Everywhere else, a boolean was compared with a number, or a computed string was joined with the stored ones. 25 of 27 new test cases failed.

**Fix.** `ContainsNumbers` follows a result through assignments, `IF`, `COALESCE` and aggregates, and converts booleans at run time wherever it is compared or calculated with.
`ContainsScopes` turns a search into a filter across joins in either order, paths, nested groups, `UNION`, `OPTIONAL` and `EXISTS`. Any other search of a computed variable gets 400.

**Attempts.** Returning an integer everywhere, as Virtuoso does, would break `?match = true`. Adding the computed strings to the stored ones would evaluate a pattern twice, with its `RAND()` and `SERVICE` calls.
A first version missed `SERVICE`, which `LocalTransformer` skips.

**Not covered.** The result is still the term `true` or `false` for `STR`, `sameTerm` and joins.

**Cost.** Further passes over the algebra of queries that have `bif:contains`.

**Test.** New rows of `RankedSearchTest.findsExpectedSubjects` and `refusesMalformedSearch`.
