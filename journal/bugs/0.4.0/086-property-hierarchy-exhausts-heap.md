# A deep property hierarchy exhausted the heap

**Found by.** An independent tester of overload (a model).

**How it showed.** One query with a variable predicate over a chain of 1,200 subproperties ended a node of 400 MiB.

**Cause.** The expansion is quadratic in the depth. Each of its terms was reserved as 64 bytes, but was copied as text and decoded into a
node of its own. The reservation also ended before the query ran.

**Fix.** Decoded terms are shared. The text of each lookup and 128 bytes for each term are reserved before they are copied, and stay
reserved until the request ends.

**Cost.** The expansion is still quadratic, so such a query gets 413. Some hierarchies that fitted the heap only beyond the limit of one
request now get it too.

**Test.** `InferenceTest.theExpansionOfADeepHierarchyIsInTheAccountOfItsRequest`.
