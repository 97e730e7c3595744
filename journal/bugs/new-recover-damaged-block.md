# `recover` accepted a survivor with a damaged block

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A survivor with one flipped byte became the only voter of a range, and the intact survivor, which had missed a later
load, deleted its replica.

**Cause.** The report verified blocks only if the node had recorded damage.

**Fix.** The report verifies every statement and lexicon file, and a damaged survivor is refused.

**Cost.** `recover` reads all data, also for a dry run.

**Test.** `SurvivorHistoryTest.refusesASurvivorWithADamagedBlock`, which failed on the old classes.

**Scenario.** The tester's scenario passes with its control.
