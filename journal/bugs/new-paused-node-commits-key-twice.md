# A key committed twice after an attempt had waited in the socket of a paused node

Found by an independent tester of the core (a model), as a remainder of [bug 27](27-slow-retry-commits-twice.md). Keyed updates went to a paused follower, and their
retries committed on another node 2 s later. The follower resumed after `retention`, read the first attempts, and committed 37 to 50 of 50 again. 0.2.0 does the same.

The fix below was later [replaced](../idempotency-keys.md), which closed what remained.

## Cause

A watch began at the expiry position of the last heartbeat, when the process read the request. After a pause, a current heartbeat can be read before an old request.

## Options

| Option | Verdict |
|---|---|
| The leader refuses every expired key whose hash it still has | That lasts until its restart or 3.1 million further keys, so it is no guarantee, and keys would expire at no predictable time |
| Ask the kernel when the request arrived | Java's sockets do not tell |
| After a gap of over 3 s between heartbeats, new watches keep the earlier position for 10 s | The first version. The scenario passed, but seed 30 of 40 failed `BoundedStall`: a leader that cannot vouch for that position refuses new keys too. A node that was paused before its first heartbeat had no position, and still committed twice |
| That, but no earlier than the leader's index begins, unless the gap exceeded 30 s (1e612017) | 160 seeds passed, but 10 of 2,000 failed `BoundedStall`. In six, the gap had exceeded 30 s. The other four passed once a running watch followed the index of a new leader |
| That, with watches that follow a new leader, and with the 30 s measured by the node's own timer | A node that only lacks a leader reads its sockets at once. 4 of 3,000 seeds still failed: after a clock jump, which is a pause, the node refused new keys while it reported itself ready |
| That, and the node is not ready while it may refuse new keys | Chosen |

## Fix

`KeyWatches` holds the start position as above. Only a heartbeat ends the 10 s, so a second pause extends them. Heartbeats carry the start of the leader's index, `keyHorizon`,
which also serves a node whose first heartbeat is late.

Cost: a node that was paused for 30 s answers all keyed writes with 504 for 10 s, if the leader has meanwhile lost part of its index, by a restart after a release of the log or by 3.1 million keys.

## What remains

From the design. The last case is an expected failure in `UncertainOutcomeTest`; the others were not run.

- A request that is read more than 10 s after the resumption looks new. That includes one that TCP retransmits late to a suspended machine.
- So does one that a partition, or a series of shorter pauses, delays past `retention`, if the leader has lost the expired key by then.
- If the leader loses the expired key during the same gap, two attempts can still commit again: one sent in the last 30 s of `retention`, and one sent to a node that has had no heartbeat since its start.

Closing these needs the time of the first attempt from the client, or keys that never expire.

## Tests

`UncertainOutcomeTest.anAttemptThatAPausedNodeReadsAfterTheRetentionDoesNotCommitAgain`: its first case failed without the fix, its second with the first version.
`aResumedNodeRefusesNewKeysOnlyAfterALongPauseWithARestartOfTheLeader` covers both sides of the 30 s, and the readiness. The tester's scenario passed in both variants.
`aResumedNodeCommitsANewKeyThroughAChangeToALeaderThatHasRestarted` and `aNodeCommitsANewKeyAfterALongPartitionWithARestartOfTheLeader` each failed without their part of the last option.
