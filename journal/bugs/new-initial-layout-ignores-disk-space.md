# New bug: the initial layout gave ranges to a node without free space

**Found by** an independent tester of outages (a model).

**How it showed.** A node with 30 MiB free joined an empty cluster of three, got 24 of 32 ranges, and stopped during the first upload.

**Cause.** `InitialLayout` did not look at the free space.

**Fix.** It leaves out nodes with at most 64 MiB, if enough others remain. A node may get ranges before its first report of statistics, a second later;
the layout is then repeated if the store is still almost empty. Waiting for the reports would have let a load that follows the start of a cluster prevent the layout.

**Test.** `BalancerTest.anEmptyClusterGivesNoRangeToANodeWithoutDiskSpace` failed without the fix.
