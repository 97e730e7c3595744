# An archive that had lost its last records passed `verify`

**Found by.** An independent tester (a model), who reproduced a limit that the project's own records admitted.

**How it showed.** After the newest record was deleted, the job kept a lag below 2 s, `verify` succeeded, and a restore to `latest` lacked the commit.

**Cause.** The writer kept its last record in memory, and `verify` did not compare the location with the job's checkpoint.

**Fix.** Each round checks that the last record exists, and one earlier record in a cycle. Each attempt checks that no record after the last backup is missing. The job then shows the problem and its lag grows until the record is back.
The failure is transient, because a final one would turn a short fault of the storage into the end of the archive. `verify` checks the last record of each archive job that the cluster lists.
Without the source, a lost end still cannot be told from the true end.

**Cost.** Two more metadata requests to the storage in each round.

**Test.** `ArchiveVerificationTest.theJobAndTheVerificationReportALostRecord`.
