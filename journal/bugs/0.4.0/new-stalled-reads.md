# Stalled reads hung queries on a node that looked healthy

**Found by** the project's own records, and reproduced with a device whose reads a test can stall.

**How it showed.** Lookups with a timeout of 2 s got no response, and `/health` stayed 200 for about 20 s.

**Cause.** Only writes and fsyncs were timed. Queries read mapped files, and a thread in a page fault can neither check its deadline nor be interrupted.

**Fix.** `ReadProbe` reads the identity file past the page cache twice a second. After 10 s without an answer the disk counts as stalled, as for an fsync.
From 2 s on, the HTTP event loops answer for the blocked threads: 504 once a request's deadline has passed, and 503 if its handler has not started, which it then never does.

**Cost.** Two threads, two small reads a second, and one insertion into a map per request.

**What remains.** A garbage collection waits for a thread in a page fault, and so stops the whole process, which then answers nothing, like a paused one. Avoiding that would take a system call for each read.
The probe detects neither a stall of single blocks, nor one on a file system without direct I/O. A query with a timeout of 2 s then gets no response, and `/health` stays 200.
The expected failures are `test_stalled_blocks`, which stalls one block of each statement segment, and `test_stall_without_direct_io`, on ext4 with `data=journal`.

**Tests.** `test_stalled_reads` was the expected failure. `HttpDispatcherTest.answersABlockedHandlerOnlyOnceItsDeadlineHasPassed` covers the 504.
