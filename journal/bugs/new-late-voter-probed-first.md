# One slow voter delayed every snapshot of the leader's own queries

**Found by** `FailoverLatencyTest`, whose case of a slow leader missed its p99 limit of about 30 ms with 2 of 15 seeds.

**Cause.** A snapshot request spares a leader that has delegated, and takes the first other voter of the list in its place, even one that the same request had waited for in vain.
After 20 ms it asks all voters. On the leader, the local answer then always comes first, so it never learned of a faster follower.

**A wrong guess** was that gateways retry reads on the slow node too often. They do retry, but hedges bound those reads; 43 of the 51 queries above 20 ms had waited for their snapshot on the new leader.

**Fix.** A voter that was probed first and has not confirmed is left out of the next request. All of 28 seeds pass, with a p99 of 16 to 27 ms.
If only slow voters could replace the leader, as with three voters, every second request or more still tries one.

**Test.** `RevokedDelegateTest.aFollowerThatDoesNotAnswerDelaysAtMostOneSnapshotOfTheLeader`. Without the fix, all five snapshots were late.
