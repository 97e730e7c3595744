# Bug 14: A change of roles or bindings was applied twice

**Found by** two independent testers, of access control and of follow-up leads (models).

**How it showed.** After a lost response, a `PUT /roles` brought back a role that had been removed meanwhile, and a `DELETE /shapes` removed a later binding.

**Cause.** The leader answered a repetition with false, since the revision was taken, and the sender took that for a lost race and applied its change to the newer rules.

**Fix.** The log has the outcome of each request, so the repetition gets true. Before cluster version 5, false after an unanswered attempt is a 504. See [late-requests.md](../../late-requests.md).

**Cost.** As described there.

**Test.** `LateChangeTest.aRepeatedChangeOfRolesGetsItsFirstOutcome`, `aRepeatedChangeOfBindingsGetsItsFirstOutcome` and `beforeTheFinalizationARefusedRepetitionHasAnUnknownOutcome` fail with the mechanism switched off.
