# Bug 62: A delayed request of a failed restore renumbered all snapshots

**Found by** an independent tester of the protocols between nodes (a model).

**How it showed.** The request arrived after the cluster had been filled by updates, whose timestamps then got 410.

**Cause.** Only the sender checked that the cluster is empty.

**Fix.** The request names the snapshot that was empty, and the leader refuses it if a commit or a publication follows that. This needs cluster version 5.
`getLastChangePosition`, which the report suggested, also counts aborts and staged terms, so the terms of a failed upload would have refused a restore.

**Cost.** None.

**Test.** `LateChangeTest.aLateRestoreKeepsTheTimestampsOfLaterCommits` fails without the check.
