# Bug 35: Administrative changes got 503 and took effect

**Found by** two independent testers, of the protocols between nodes and of access control (models).

**How it showed.** A node that was cut off just after it had sent a change of roles, bindings, names or jobs, or a decommission, answered "nothing was applied".

**Cause.** `LeaderClient` counted unanswered attempts only for submissions.

**Fix.** It counts them for every change, and answers 504. The audit log gets an `Unconfirmed` line. See [late-requests.md](../../late-requests.md).
The same mistake was in two more places: the routes of names answered 503 if the request was shed for memory while it waited, and a finalization did after the members had begun to require the version.

**Cost.** As described there.

**Test.** `LateChangeTest.aSenderThatIsCutOffReportsAnUnknownOutcome` fails with the mechanism switched off.
