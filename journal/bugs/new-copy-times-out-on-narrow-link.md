# New bug: a replica on a narrow link never caught up

**Found by** an independent tester of outages (a model).

**How it showed.** A follower missed a load of 87 MiB and returned on a link of 10 Mbit/s. It received 185 MB in 150 s and stored nothing.

**Cause.** Four copies fetch chunks of up to 4 MiB with a fixed timeout of 5 s, which needs 27 Mbit/s. A late response was discarded, and its retry queued behind it.

**Fix.** `TransferTimeouts` keeps a timeout per peer: three times the duration of recent calls, failed ones included, from the old constant up to 90 s.
Each response lowers it by at most a quarter. The scenario now settles after 126 MB.
The staging of segments and the statement and term files of read copies had fixed timeouts of 10 s, and use the class too. A load of two million statements
over links of 5 Mbit/s succeeded even before, so only the simulation has shown these failures.
The prefetch of a load's rows into read copies keeps its fixed timeout.

**Not chosen.** Smaller chunks become more segment files. A long fixed timeout would make every lost message cost that time.

**Cost.** Chunks are still wasted until the timeout has grown. After a slow or timed-out call, the next lost one takes up to 90 s to notice.
Below 1.5 Mbit/s, copies need a lower `max-copy-rate`, which reduces the chunks. Timeouts are still not logged.

**Tests.** `CatchUpTest.aReplicaCatchesUpIfEachChunkTakesSixSeconds` and `aLoadIsStagedOnAllReplicasIfEachSegmentTakesElevenSeconds` failed without the fix. `TransferTimeoutsTest` checks the growth and the decay.
`ReadCopyTimeoutTest` fails for statements and for term files if their calls get the fixed timeout again.
