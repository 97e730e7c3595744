# Bug 08: A rolled-back voter voted as if intact

**Found by** the project's own records, and reproduced by an independent tester of known issues (a model).

**How it showed.** C was down during 20 commits. B restarted on a snapshot of its device, or on its original directory after it had
run on a copy, while the leader A was paused. B and C elected a leader and counted 10 of 30 statements.

**Cause.** B judged its disk by its own files alone, and then accepted a majority after 2 s. C had heard from a later B, but kept no record.

**Options.**

| Option | Verdict |
|---|---|
| Peers save each voter's acknowledged position | Not built. It misses a snapshot of an idle cluster, and votes |
| Keep the table in the sync mark, which is written anyway | The first plan. The mark is safe only because it fits one sector, which has 64 bytes in the simulation |
| One file, replaced by a rename | Not built. Twice a second it would need a free block and a commit of the file system's journal |
| A counter that advances with time, in two files that are overwritten in turn | Chosen |

**Fix.** See [what the peers know](../voter-files.md#what-the-peers-know). In both cases C now reports a later version of B, so B waits for A.

**What remains, and why no fix exists.** Let the snapshot be taken after C has gone down, and [no other node answer](../witness-poll.md). Compare two runs. In one, A and B commit,
and B is rolled back. In the other, B loses power at the moment of the snapshot, and A fails. B and C then have the same disks in both,
and receive the same messages. The second run has two intact voters of three, which must serve; so they serve in the first. The same holds for a snapshot
up to about a second before C went down, which is how long a version takes to reach C's disk. Closing that second would take an
fsync on C before each commit of A and B. A's commits are kept: it halts when it returns, and `recover` reads them.

**Cost.** Two fsyncs of 544 bytes a second on each voter of a cluster of two or more, off the commit path and also when idle. A
voter that is known to be rolled back waits for all others.

**Test.** All three cases of `VoterVersionsTest.aRolledBackDeviceWaitsForTheOtherHolderOfItsEntries` failed before the fix.
`twoIntactVotersServeAfterAPowerLossAtAnyTime` checks that an intact disk is never taken for an old one.

**Scenarios.** `known-device-rollback` and `known-reused-directory` failed on 0.2.0, and pass with their controls.
