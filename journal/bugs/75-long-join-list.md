# Bug 75: A new node never joined if the first eight entries of its join list were down

**Found by** an independent tester of liveness (a model).

**How it showed.** The node took the cluster's ID from a later entry, logged no warning, and never became a member.

**Cause.** The search for the leader makes at most 16 calls at once, and always took the same first 16 of the seeds and the known peers.

**Fix.** `MembershipClient.selectSearchTargets` takes the known peers, and continues in the seeds where the last search ended.

**Cost.** None.

**Test.** `MembershipTest.aNodeJoinsThroughTheEndOfALongJoinList`, which failed with the earlier selection.

**Scenario.** `liveness-long-join-list` failed on 0.2.0, and passes with its control.
