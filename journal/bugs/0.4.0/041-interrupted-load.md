# An interrupted load exited silently, and committed later

**Found by.** An independent tester of the command line (a model).

**How it showed.** After SIGINT during the SHACL validation, `load` exited with 130 and no message. The load committed 10 s later.

**Cause.** `LoadGroup` ignored a member's failure once it had begun the publication, and so did `BulkCommit.abortLoad`. The shutdown hook discarded the outcome.

**Fix.** An abort now also ends a publication: it closes the load at the leader and asks whether it was published, as another node that takes over always could. `CommandOutcome` has one shutdown
hook for all commands. Each write gives it a handler that stops what it can and returns one of three statements. If the command succeeds while the hook waits, the process exits with 0.

**Cost.** None. A loader that is killed after staging can still commit, which the manual now says.

**Test.** `LoadAbortTest.abortsALoadWhosePublicationIsWaiting` and `CommandOutcomeTest.aSignalJustAfterTheEndOfAPipeAppliesNothing`.
