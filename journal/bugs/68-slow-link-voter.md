# Bug 68: A voter with a round trip above 100 ms never caught up

**Found by** an independent tester of liveness (a model).

**How it showed.** A voter restarted 120 ms away from the leader. Its log never advanced, and the next crash stopped the cluster.

**Cause.** Two livelocks in `Replicator`. A voter that is catching up repeats its status request every 100 ms, and each one
started a new epoch, which outdated the answers that were still on their way. The test for that found the second: each rejection
reset the resend interval to 150 ms, so a log that needs two rejections to find the common entry never got its second one through.

**Fix.** The leader discards a follower's progress once per incarnation. Only progress resets the resend interval.

**Cost.** After a rejection, a lost append may be repeated later than before, by at most 3.2 s.

**Test.** `SlowLinkTest`, with round trips of 120, 250 and 400 ms. All six cases failed before, and two with only the first half of the fix.

**Scenario.** `liveness-slow-link-voter` failed on 0.2.0, and passes with its control.
