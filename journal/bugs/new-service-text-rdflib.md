# New bug: rdflib refuses or misreads the text of a `SERVICE`

**Found by** an independent tester of the query fixes (a model). A regression.

**Symptom.** Each path with `+`, `*` or `?` got 400 from rdflib 6.1.1, and a `MINUS` lost the row of a local blank node.

**Cause.** rdflib accepts no space before a path modifier, and ignores `FILTER(false)`.

**Fix.** `ServiceSubstitution` omits that space, and writes `FILTER(1 = 0)`.

**Cost.** None.

**Test.** `RemoteAccessTest.serviceAvoidsTextThatRdflibMisreads`. Its only run without the fix had a faulty mock, and proves nothing.
The tester's scenario with rdflib itself passes with the fix.
