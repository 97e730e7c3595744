# A removed administrator's request with a short body succeeded

**Found by** an independent tester of the fix of bug 76 (a model). 0.4.0 has it too.

**How it showed.** `POST /decommission`, `/cancel` and `/upgrade/finalize` were opened with `Content-Length: 1`. The user was removed, the byte was sent, and all three succeeded.

**Cause.** The handler of a short body starts at its end, so no stream confirmed the token, and these routes neither open a snapshot nor submit a commit.

**Fix.** Every handler starts with a check of the token, which costs one more hash per request with credentials.

**Test.** `removed_user_held_body` in `tests/known-issues` was an expected failure, and now passes.
