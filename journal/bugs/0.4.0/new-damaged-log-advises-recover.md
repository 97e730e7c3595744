# The refusal of a repairable log advised `recover`, which lost commits

**Found by** an independent tester of storage (a model), in the fix of [bug 103](103-damaged-log-entry.md).

**How it showed.** A single node with `join` refused its directory of 0.4.0 with a damaged log. The advised `recover` kept 195 of 200 commits, and `confirm-copy` all.

**Cause.** A directory without a `sole-member` file may be a copy, and that refusal had the message of unrepairable damage.

**Fix.** It has its own message, which names only `confirm-copy`. `recover` still disregards a damaged log, and is advised only once the repair has failed.

**Test.** `SoleLogRepairTest.namesTheConfirmationIfTheDirectoryMayBeACopy` failed without the fix.
