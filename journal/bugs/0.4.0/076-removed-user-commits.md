# 76. A removed user committed a body that was sent after the removal

**Found by** an independent tester of permissions (a model), on real processes.

**Symptom.** Uploads and updates that were opened before `credentials remove-user` got 204 ten seconds after it.

**Cause.** The token was looked up once, and users with a role on all graphs had no later check at all.

**Fix.** `RequestAuthorization` looks the token up again at each of the [confirmations](075-held-request-keeps-grants.md), and the request gets 401 if the token is gone or has another name or role. An identity provider's token is still checked only on arrival, because uploads outlast typical token lifetimes; its user's roles are confirmed.

**Cost.** One SHA-256 of the token per snapshot and per submission, for every authenticated request. Not measured.

**Test.** `RevocationTest.refusesAHeldRequestOnEveryRoute`.
