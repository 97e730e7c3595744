# A write that waits for new terms ignores its timeout

**Found by** an independent tester of disk faults (a model). 0.2.0 has it too. It is open.

**How it showed.** While fsyncs stalled, writes with `timeout=5` were answered after 60 s on a single node, and after about 11 s with one stalled node of three. Their statuses matched the data.
A `PUT` with `timeout=1.5` got its 503 after 4.5 s when both followers were paused. A bulk update that lacks disk space also waits its 5 s regardless.

**Cause.** Nothing passes the request's deadline to the interning of terms, so only the timeouts of `TermMinter` end that wait.

**Why it is not fixed.** Ending only the wait was rejected from the code, without a trial. The request would release its memory while its batches of up to 4 MiB are still in flight,
so clients that retry during a stall could exhaust the heap. A fix must cancel the minting, whose batches several uploads share, or keep the reservation until it ends.

**Test.** The expected failure `test_minting_timeout`.
