# Bug 50: A recovery that rewound kept later bindings and jobs

**Found by** an independent tester of membership, recovery and clocks (a model).

**How it showed.** `recover` returned to before a load that had corrected a graph, but kept the shapes that were bound afterwards. The archive job stayed `running` for good, and could not be cancelled.

**Cause.** The plan took the metadata from the end of the log, wherever it cut that. Replicas skipped the recovery's checkpoint, so they disagreed with the leader on jobs, open loads and members.

**Fix.** A survivor's report lists the changes of the bindings, and the plan takes those of the kept position. Replicas get the recovery's checkpoint, which covers all other metadata at once.
One record per differing job, load and node was the alternative, but the plan does not know the replicas' state at the cut. Roles have [a rule of their own](new-recover-later-grants.md).

**Cost.** Reports have version 4, so those of 0.4.0 must be written again. If the only survivors have no log and are all past a later binding, the plan keeps that binding, and says so.

**Test.** `SurvivorHistoryTest.aRewindGivesEveryMemberTheRulesAndLoadsOfTheKeptPosition` failed without either half of the fix. The scenario `members-recover-keeps-later-metadata` failed on 0.4.0, and passes with its control.
