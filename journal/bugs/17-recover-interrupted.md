# Bug 17: A `recover --apply` that failed halfway could not be repeated

**Found by** three independent testers (models).

**How it showed.** The second directory was full. The first had the new cluster ID by then, so no command accepted both again. With
`--reports`, a failure within one directory changed its report, with the same result.

**Cause.** The plan existed only in memory, and depended on files that applying it changed.

**Fix.** The plan is stored in every member's directory before anything else changes, and a later run continues with it. Each step can be
repeated, and the new identity comes last. A node refuses to start with an unfinished plan, and deletes a finished one. If a new
plan cannot be stored everywhere it is removed again, so that the operator can still choose other survivors.

**Cost.** A new file, `recovery-plan`. A recovered node must start once before it can take part in another recovery.

**Test.** `SurvivorHistoryTest` cuts the power at each write of a recovery, and starts a half-recovered node. Both tests failed on the old
classes. `RandomRecoveryTest` interrupts recoveries that rewind.

**Scenario.** `leads-recover-interrupted` failed on 0.2.0, and passes with its control. So does a tester's variant with `--reports`.
