# A restore to a released time committed the backup, and then failed

**Found by.** An independent tester (a model), who reproduced a limit that the project's own records admitted.

**How it showed.** The cluster served the backup's statements, and refused the advised restore to a timestamp.

**Cause.** Only the replay noticed changes without a time.

**Fix.** The planner refuses a time if a record shows a [released interval](080-released-point-later-roles.md) between the timed entries around it. The replay keeps its check for jobs that a node of 0.4.0 has planned.

**Cost.** A time in a released interval without changes is refused too.

**Test.** `RestoredCatalogTest.refusesAReleasedTimeAndRestoresItsTimestamp`.
