# New bug: Forty nested `EXISTS` keep a query thread busy without end

**Found by** an independent tester of clients (a model).

**Symptom.** In a `SERVICE`, or in the sort key of a `DISTINCT` query, they got no response despite `timeout=2`.

**Cause.** `MentionedVariables` used Jena's node transform, whose time doubles with each level and which checks no deadline.

**Fix.** It walks the algebra once instead.

**Cost.** None known.

**Not fixed.** Parsing and translation still check no deadline, and have quadratic parts: the tester saw 30,000 `BIND`s, 100,000 projected variables and 80,000
`FROM NAMED` overrun a timeout. For the first, a thread dump shows Jena's `SyntaxVarScope`. No fix was attempted, for lack of time; see `long_query_timeout` in `tests/known-issues`.

**Test.** Two cases of `RemoteAccessTest.translatesDeeplyNestedExists` timed out without the fix, and the tester's scenario failed.
