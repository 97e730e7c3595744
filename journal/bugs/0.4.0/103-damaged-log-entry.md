# Bug 103: One damaged log entry kept a single node from starting

**Found by** the project's own records, and reproduced by an independent tester of staging and storage (a model).

**How it showed.** One bit of an old entry was flipped. The node exited with 1, although its checkpoint had every commit, and the message named no remedy.

**Cause.** The only repair of a log was a copy from other voters.

**Options.**

| Option | Result |
|---|---|
| Release the log through the next checkpoint record | There may be none: the leader writes one per sixteenth of the retention |
| Run `recover` by itself | It changes the cluster ID, and disregards the whole log. After a kill, the last commits are only there |
| Apply the intact end of the log to the replica, and begin a new log | Built |

**Fix.** `DamagedLog` scans past invalid records. If the entries after the replica's position continue its hash, through an undamaged end that the sync mark confirms, `SoleLogRepair` applies them offline.
It then writes a segment with the records that follow any release, and switches to it with the state file, so a crash only repeats the repair. Otherwise the node refuses, and names three remedies.
It also refuses if the directory may be a copy from before other nodes joined, whose log could have other entries at those positions.

**Cost.** The history before the repair is released, as by `max-log-size`, which an archive that lags notices. Open loads are aborted. No key can be proven new, so keyed writes get 504 for one `key-lifetime`.

**Tests.** `SoleLogRepairTest` has both outcomes, also with entries that only the log holds, and a later growth of the cluster. `test_damaged_log_entry` was the expected failure.
