# A restore to a time had later commits

## Symptom

The archive's location was unreachable while a client deleted statements, and the log exceeded `max-log-size` and released that commit's time. A backup followed the outage.
A restore to a time before the deletion succeeded without those statements, in 2 of 2 runs. Without the backup it failed, as it should.

## Cause

The plan ends before the first archived time that is later than the requested one, and so includes all commits without a time. Only the replay detected those.
The plan chose the last backup before its end, which already held them.

## Fix

The backup must not be later than the last entry whose time precedes the requested one (`ArchiveReaderTest`). The replay then reaches every commit without a time, and fails.
That limit was the start of a record if the record had no earlier time. It is now the entry itself, since by the code the log can also release the end of a record between two pages.
The cost is a longer replay for a time between a backup and the next entry with a time. The failure still comes during the replay, so the target must be emptied.
