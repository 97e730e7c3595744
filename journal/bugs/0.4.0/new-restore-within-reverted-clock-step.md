# A restore to a time within a reverted clock step had the wrong commits (open in part)

**Found by** an independent tester of the cluster (a model).

**How it showed.** The source's clock was 20 s ahead for 15 s. The source refused a time of that period, but a restore to it succeeded without an earlier commit.

**Cause.** The leader abandons the times when the clock returns. The archive had stored their records by then, and took the untimed snapshots only from a record's own positions.

**Fix.** A page of the history also has the untimed ranges that start before it. Each archive record carries them forward, and a restore consults the last record. `TimeIndex` keeps a range whole until the log has released its end.

**A related error.** An archive that started under a clock that was ahead refused all times after the correction, because it was selected by its start time. Its corrections now count too.

**Cost.** 16 bytes for each such range in every later record. Under cluster version 4, they have [another encoding](new-clock-steps-before-finalization.md#archives). An archive that ends before the clock returns cannot know of the return, though a later one in its location may (`archive_ends_under_wrong_clock`).

**Tests.** These failed without the fixes: `ClockCorrectionTest.aLaterPageReportsAllSnapshotsOfARevertedStep`, and in `ArchiveReaderTest` `refusesATimeThatTheSourceAbandonedAfterItsRecordWasArchived` and `anArchiveThatStartedUnderAClockThatWasAheadHasTheTimesAfterTheCorrection`.
