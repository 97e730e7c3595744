# A dead loader kept a node's parser threads

**Found by.** An independent tester of the command line (a model).

**How it showed.** After a loader's machine failed without closing its connections, a load of 10 statements waited 542 s.

**Cause.** Parser threads read the request body without a deadline, and closing the expired session did not end their reads.

**Fix.** Each load request has a deadline without a time limit, which `LoadSession.close` cancels. Interrupting the thread was rejected, because it also serves the lexicon requests of other parts.

**Cost.** A thread that waits for input wakes every 50 ms.

**Test.** `LoadAbortTest.closingASessionEndsThePartThatWaitsForInput`.
