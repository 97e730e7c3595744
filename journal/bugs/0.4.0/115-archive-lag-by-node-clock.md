# One wrong clock hid the lag of the archive

**Found by.** An independent tester of assumptions about outside services (a model).

**How it showed.** With the owner's clock 10 minutes ahead, the other nodes reported a lag of 0 during an outage. No archive could start through that node.

**Cause.** The start, the checkpoints and the lag each used the wall clock of whichever node computed them.

**Options.** The monotonic time since a node applied the checkpoint alone would restart from 0 with the node. The cluster's time alone would hide a lag when it goes back.

**Fix.** `ArchiveClock` reads the cluster's time from the leader, and the lag is the larger of both measures. Before cluster version 5 the wall clock stands in for the leader's answer.

**Cost.** While an archive job is listed, one small request to the leader for each round, and one for each node every 5 s.

**Test.** Both cases of `ArchiveClockTest` failed with the lag by the wall clock. Only the scenario starts an archive under a wrong clock.
