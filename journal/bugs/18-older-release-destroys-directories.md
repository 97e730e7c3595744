# Bug 18: One start of 0.1.0 made upgraded directories unusable

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** 0.1.0 took upgraded directories for damaged ones, and gave every node a new identity. Neither release served the data afterwards.

**Cause.** 0.2.0 changed the checkpoint inside the statement manifest, but no version that 0.1.0 checks.

**Fix.** Every release reads `identity` first, and refuses an unknown version of it before it opens another file. That file now has
version 2, and a node writes it before it opens its store. Directories that only 0.2.0 has converted are beyond reach of this fix.

**Cost.** A directory cannot go back after one start, even one that failed.

**Test.** `NodeIdentityTest`, which failed before the fix.

**Scenario.** `operator-rollback-destroys-identity` failed on 0.2.0, and passes with its control.
