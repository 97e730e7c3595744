# New bug: A substituted value or a malformed response of a `SERVICE` ends a node

**Found by** an independent tester of clients (a model).

**Symptom.** With `--memory 800m`, an `EXISTS` whose `SERVICE` reads a string of 50,000 characters 10,000 times ended the node. So did a response of 12 MB with four million objects in one solution.

**Cause.** The text had the value once per occurrence, without a reservation. Jena builds a JSON tree of each solution, for which 8 bytes per input byte are too few.

**Fix.** Each occurrence reserves as much as a value of a `VALUES` block, before it is written. `SolutionReader` reserves 128 bytes for each opening bracket and comma outside strings. Both queries get 413.

**Cost.** With that memory, the substituted values of a call are limited to about 2.5 MB in all. Each response is scanned once more; not measured.

**Test.** `RemoteAccessTest.substitutionReservesMemoryForEachOccurrence` and `responseReservesMemoryForEachJsonValue` failed without the fix, as did both scenarios of the tester.
