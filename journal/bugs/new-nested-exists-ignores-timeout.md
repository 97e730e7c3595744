# New bug: Forty nested `EXISTS` keep a query thread busy without end

**Found by** an independent tester of clients (a model).

**Symptom.** In a `SERVICE`, or in the sort key of a `DISTINCT` query, they got no response despite `timeout=2`.

**Cause.** `MentionedVariables` used Jena's node transform, whose time doubles with each level and which checks no deadline.

**Fix.** It walks the algebra once instead.

**Cost.** None known.

The same tester found that [parsing ignored the timeout](new-parser-ignores-timeout.md).

**Test.** Two cases of `RemoteAccessTest.translatesDeeplyNestedExists` timed out without the fix, and the tester's scenario failed.
