# New bug: A `SERVICE` response with lenient JSON ends a node

**Found by** an independent tester of queries (a model).

**Symptom.** One solution with millions of values ended a node with `--memory 800m`, if a comment had a double quote or semicolons separated the values.

**Cause.** `SolutionReader` reserved memory for the delimiters outside strings, and assumed standard JSON. Jena parses leniently.

**Fix.** The pass that checks the encoding also checks the syntax. If that is not standard, every delimiter counts, also a semicolon or one in a string.
Refusing such responses was rejected, because 0.2.0 accepts them.

**Cost.** Each JSON response is tokenized twice; not measured.

**Test.** `ServiceEndpointTest.lenientJsonReservesMemoryForEachValue` failed without the fix. Its case of semicolons at first fitted the memory limit, and was doubled.
