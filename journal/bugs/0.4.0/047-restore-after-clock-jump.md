# A restore to a time lacked the commits since a jump of the clock

**Found by.** An independent tester (a model), who reproduced a limit that the project's own records admitted.

**How it showed.** The source's clock jumped 75 s ahead. 20 s after the source was lost, a restore to a true time after the jump succeeded with 1 of 11 statements.

**Cause.** The planner refused a skipped time only while the next recorded time was over a minute in the future. The archive did not store the jumps.

**Fix.** Each record stores the jumps that the log has recorded, and a time within one is refused.
The log also records a minute without a leader as a jump. A clock that is set while the cluster is down cannot be told from that, so both are refused.

**Cost.** A time at which the source was down for over a minute needs the timestamp that the error names. Needs cluster version 5 on the source.

**Test.** `ArchiveReaderTest.refusesATimeWithinARecordedJumpAfterItsEndHasPassed`.
