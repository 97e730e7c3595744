# A 504 named the remaining time as the timeout

**Found by** a tester (a model), from reading the code.

**How it showed.** A `PUT` of 60,000 statements with `timeout=1.5`, during which both followers were paused, "exceeded its timeout of 1119 ms".
A first scenario without a fault missed it in 70 uploads, since a publication rarely outlasts the first check after 50 ms.

**Cause.** The wait for a publication must ignore a cancellation, and used a new deadline made from the remaining time.

**Fix.** `Deadline.createDetached` keeps the start and the timeout. It has no cost.

**Test.** `BulkWriterTest.aTimeoutDuringThePublicationNamesTheRequestedTimeout` failed without the fix.
