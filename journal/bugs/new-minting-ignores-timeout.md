# A write that waits for new terms ignores its timeout

**Found by** an independent tester of disk faults (a model). 0.2.0 has it too.

**How it showed.** While fsyncs stalled, writes with `timeout=5` were answered after 60 s on a single node, and after about 11 s with one stalled node of three. Their statuses matched the data.
A `PUT` with `timeout=1.5` got its 503 after 4.5 s when both followers were paused. A bulk update that lacks disk space also waits its 5 s regardless.

**Cause.** Nothing passed the request's deadline to the interning of terms, so only the timeouts of `TermMinter` ended that wait.

**Options.** Ending only the wait would release the request's memory while its batches of up to 4 MiB are still in flight, so clients that retry during a stall
could exhaust the heap. Cancelling the minting would not recall its messages. Neither was tried.

**Fix.** `RequestDictionary` and `TransactionService` end the wait at the deadline. A minting that is still running then gets a memory account of the same user until it ends.
Its size is an estimate: six copies of the terms, and 96 bytes for each. With both followers paused, an update and an upload of 5,000 new literals with `timeout=0.5` got 504 after 0.54 and 0.55 s.

**Tests.** `test_minting_timeout`, `RequestDictionaryTest` and `UncertainOutcomeTest.theTimeoutEndsTheWaitForANewTemplate`.
