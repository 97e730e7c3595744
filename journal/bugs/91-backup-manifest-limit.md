# Bug 91: `max-request-size` also limits incremental backups

**Found by** an independent tester of open leads (a model).

**Symptom.** With a low `max-request-size`, every backup after the first got 413.

**Cause.** The route read the base manifest like the body of a query.

**Fix.** It streams the body, and reserves request memory for it. The limit of one frame remains, 256 MiB.

**Test.** `AdminCommandsTest.exportsFollowsBacksUpAndRestores` now runs with a limit of 1k, which every request for a backup exceeds. It failed with that limit on the route.

**Scenario.** `followup-backup-manifest-limit` failed on 0.2.0. It passes, with its control.
