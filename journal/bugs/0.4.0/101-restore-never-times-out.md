# A restore that could not read one object never timed out

**Found by.** An independent tester of assumptions about outside services (a model).

**How it showed.** With `outage-timeout=5`, the job was still running after 60 s, at times without a problem.

**Cause.** Each attempt saved an unchanged checkpoint, which counted as progress and erased the problem. A restore of graphs counted each index again.

**Fix.** Only a checkpoint that leaves less to do is progress, and other work only beyond the most that an attempt has done since. See `ProgressTracker`.

**Cost.** None.

**Test.** `JobServiceTest.anUnchangedCheckpointIsNoProgress` timed out when every checkpoint counted. `ProgressTrackerTest` has the arithmetic.
