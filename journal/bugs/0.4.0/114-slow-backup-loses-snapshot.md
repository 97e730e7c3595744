# A slow local backup lost its snapshot

**Found by.** An independent tester of backups (a model).

**How it showed.** With `max-query-age = 5s` and a link of 1 MiB/s, the command failed after 10 s.

**Cause.** The pin was renewed only at the start of each range.

**Fix.** `IndexWriter` reports each frame, and the streamed backup renews its pin then.

**Cost.** None.

**Test.** `SharedStorageJobTest.aStreamedBackupRenewsItsPinWithinARange` failed without the reports.
