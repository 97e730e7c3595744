# Bug 16: `recover` combined survivors of different histories

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A former leader's log ended in entries that another survivor had applied differently. Both became members; one halted
as diverged, and the other answered 503 for good.

**Cause.** The plan compared only positions, never hashes.

**Fix.** A report has the last 2^20 hashes of the log. Each position that any survivor knows to be committed confirms or refutes the
log's end, and a refuted end is cut. A replica beyond the end can do neither, so it is [rewound](82-recover-refuses-zone.md) to the
confirmed position and replays the end like the others. Survivors whose committed hashes differ, or of which one has the `diverged` marker
and no hash ties them together, are never members of one plan.

**Cost.** Reports have version 2 and up to about 10 MB. One of version 1 is refused, and must be written again.

**Test.** `SurvivorHistoryTest.dropsEntriesThatAnotherSurvivorContradicts`, which failed on the old classes, and `RandomRecoveryTest`.

**Scenario.** `operator-recover-stale-log` failed on 0.2.0, and passes with its control.
