# A phrase search ignored its timeout

**Found by.** An independent tester of overload (a model).

**How it showed.** Phrase searches over long texts with a timeout of 0.5 s were answered after 15 to 30 s, and kept other searches waiting.

**Cause.** A search request had no deadline, the verification of candidates never checked one, and the coordinator waited without its own.

**Attempts.** A short budget on the replica, after which the query scans, was rejected: on a large store it would replace a slow search by a
slower scan.

**Fix.** The request carries the remaining time, from which the time in the queue is subtracted. The replica checks it for each segment and
each verified candidate, and the coordinator waits with its deadline. That left a replica running until the timeout after a disconnect, so a
coordinator that is cancelled now sends the ID of its search to all nodes (`RunningSearches`).

**Cost.** Until cluster version 5 is active, other nodes get neither the timeout nor the ID, so only the response is on time. One message
to each node for a cancelled search.

**Test.** `TextIndexTest.searchStopsAtItsDeadline` and `SearchCancellationTest`.
