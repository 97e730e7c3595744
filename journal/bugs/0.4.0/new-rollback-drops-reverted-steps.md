# An archive record of 0.4.0 dropped the reverted steps of earlier records

**Found by** an independent tester of clocks (a model), before any release had [those steps](new-clock-steps-before-finalization.md).

**How it showed.** An upgraded node archived a step of its clock and the return. A restore refused a time between them. After a rollback to 0.4.0 and one more commit, it succeeded with 1 of 3 acknowledged commits, also after a second upgrade and the finalization.

**Cause.** A restore takes the untimed ranges from the last record of an archive, so each record must have those of the one before. Under cluster version 4 they were among the untimed positions, which release 0.4.0 copies from a page of the history, but not from the previous record.

**Fix.** Under version 4, a range is now a correction with a negative position. Release 0.4.0 copies corrections from both sources. These invalidate no time, and end after every time, so a restore by either release passes over them.

| Not chosen | Why |
|---|---|
| Reading all later records of version 4, in the restore or when the job resumes | Nothing marks a record of 0.4.0, and a busy archive has 43,200 records a day. Every archive of that release would pay |
| An object beside the records | It is a new format, and a writer of 0.4.0 would not store the ranges that an upgraded leader reports |

**Cost.** Until the finalization, each range takes a correction in each record in place of two numbers. A restore by 0.4.0 still ignores the ranges.

**Tests.** The tester's scenario, with a build of 0.4.0, failed without the fix and passes. `ArchiveTimesBuilderTest` imitates a record of that release, and failed without the fix.
`ArchiveReaderTest.refusesATimeThatTheSourceAbandonedUnderVersion4` has the new encoding in its input, and the same assertions.
