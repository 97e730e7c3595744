# New bug: `NOW()` and nested blank nodes differ between the calls of one `SERVICE`

**Found by** an independent tester of clients (a model).

**Symptom.** With 3,000 local rows, a remote `NOW()` had several values. One blank node behind a nested `SERVICE` had several labels, if the endpoint refused the combined call.

**Cause.** Each block is a query of its own at the endpoint. The search for shared blank nodes joins two copies of the pattern, whose nested calls have different labels, so it found none.

**Fix.** `ServiceSubstitution` writes the query's time in place of `NOW()`. Treating it as a random function was rejected: a computed age would then
prevent all bindings. A combined call with a nested `SERVICE` is no longer split, and so fails the query.

**Cost.** A `SERVICE` cannot read the endpoint's clock or time zone.

**Test.** `RemoteAccessTest.allCallsHaveTheTimeOfTheQuery` and `combinedCallWithANestedServiceIsNotSplit` failed without the fix, as did the tester's scenario.
