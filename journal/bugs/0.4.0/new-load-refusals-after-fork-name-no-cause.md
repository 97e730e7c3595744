# Two refusals of a load after a fork named the wrong cause

**Found by.** A model, which tested the recorded costs of [two](new-load-across-timeline-fork.md) [fixes](new-fork-discards-valid-input.md).

**How it showed.** After a fork, a restricted user's replacement with blank nodes from a pipe without a spool said that a node had failed.
A joined replacement across a start from older copies said `snapshot 66 is newer than the current snapshot 12`. Both left the graph unchanged, and a rerun succeeded.

**Cause.** The first must send its input again and has no copy. In the second, a loader has reported a log position that the new history has not reached.

**Fix.** The refusals stay, since they lose nothing. Their messages and the manual now name the cause.

**Test.** `TimelineForkTest.aRestrictedReplacementWithBlankNodesNeedsASpoolOrARerunAfterAFork` and `aJoinedReplacementNeedsARerunIfALoaderHasReportedAnAbandonedSnapshot` failed with the old messages.
A second cluster stands for the older copies.
