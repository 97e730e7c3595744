# Bug 15: Roles and names were acknowledged before they were replicated

**Found by** an independent tester of follow-up leads (a model).

**How it showed.** The first node of a new cluster refused updates while it had the only copy, but acknowledged a role and a name, which were lost with its disk.

**Cause.** Only commits and terms passed `WriteGuard`.

**Fix.** `ChangeAdmission` applies the guard to every change but a decommission. See [late-requests.md](../../late-requests.md).

**Cost.** Roles, bindings, names and jobs get 503 whenever updates do. A running job then cannot save a checkpoint, and continues from its last one.

**Test.** `LateChangeTest.aSideWithHalfOfTheNodesRefusesChanges` fails without the guard.
