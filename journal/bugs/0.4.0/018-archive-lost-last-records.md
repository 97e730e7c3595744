# An archive that had lost its last records passed `verify` (open in part)

**Found by.** An independent tester (a model), who reproduced a limit that the project's own records admitted.

**How it showed.** After the newest record was deleted, the job kept a lag below 2 s, `verify` succeeded, and a restore to `latest` lacked the commit.

**Cause.** The writer kept its last record in memory, and `verify` did not compare the location with the job's checkpoint.

**Fix.** Each round checks that the last record exists, and one earlier record in a cycle. Each attempt checks that no record after the last backup is missing. The job then shows the problem and its lag grows until the record is back.
The failure is transient, because a final one would turn a short fault of the storage into the end of the archive. `verify` checks the last record of each archive job that the cluster lists.

**Cost.** Two more metadata requests to the storage in each round.

**Test.** `ArchiveVerificationTest.theJobAndTheVerificationReportALostRecord`.

## Without the source

**Fix.** After each record, and before it reports that as archived, the job stores an empty receipt in `archive-receipts/`, named by the record and its last timestamp.
`verify` and `restore --to latest` refuse a location whose last receipt has no record. The error names the last timestamp that can be restored. This finds deleted records, and a copy that has the receipts but not all records.

**Cost.** One more empty object for each record, and one more listing for each of those two commands. Archives of 0.4.0 have no receipts until a later release has run a round.

**Test.** `ArchiveVerificationTest.theLocationAloneShowsThatItsLastRecordsAreLost` failed without it.

**What no reader can detect.** Let S be the contents of the location at some time, and let a loss leave exactly S, as a rollback of the storage or an old copy does.
Had the source been destroyed at that time, the location would be S too, with nothing lost, and a restore must then succeed. A reader sees the same bytes in both cases, so it succeeds in both. This holds for every format.

| Option | Why it does not help |
|---|---|
| A head object that is overwritten, or a second receipt | A part of S, and rolled back with it |
| Announcing the next record in each one | S then announces a record also after a true end, so every restore after a disaster would be refused |
| Requiring a final record | The same, since a destroyed source writes none |
| Comparing the archive's end with the current time | The reader does not know when the source ended |
| The object versions of a bucket | They show deletions, as the receipts do, but are rolled back with the storage, and absent from an old copy |
| Storing the source's addresses, and asking it | It must be unreachable in the case that a restore is for, so silence cannot be a reason to refuse |

Only a witness outside the location can tell: the source's job, or the `archivedTimestamp` that an operator has recorded. A restore to that timestamp is refused if the archive ends earlier.
`archive_without_last_records` now removes the receipts too, and stays an expected failure.

## The end of an earlier archive

**Found by.** An independent tester of jobs (a model), before any release had the receipts.

**How it showed.** An archive was cancelled, and another began in its location. After the first one lost its last record, `--verify` succeeded, but a restore to that record's timestamp was refused.

**Cause.** Only the last receipt of the location was compared with the records.

**Fix.** A verification checks the last receipt of each archive. `restore --to latest` still checks only the last archive, which is all that it replays.

**Test.** `ArchiveVerificationTest.theLocationAloneShowsThatAnEarlierArchiveHasLostItsLastRecord` failed without the fix.
