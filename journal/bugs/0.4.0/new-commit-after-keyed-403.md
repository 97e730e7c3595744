# A keyed write commits after its retry got 403 (open)

**Found by** an independent tester of loads and retries (a model).

**How it showed.** The first attempt had an OIDC token with the group, and its node was paused. The retry had a renewed token without the group, and got 403. Then the first attempt committed, in 3 of 3 runs.
The write itself was authorized. 0.4.0 behaves alike, but the table of responses had since gained a row that said "Applied? No".

**Cause.** `HttpDispatcher.selectKeyedFailure` only [looks the key up](new-keyed-retry-refused-after-commit.md). It neither sees nor fences a pending attempt.

**Options.** These were rejected without a trial:

| Option | Verdict |
|---|---|
| Log the 403 as the key's outcome, like a 400, 410 or 413 | Only a user who may write some graph can have such a refusal logged. This would let any user, even one without grants, append to the log and fill the 2.9 million keys, after which all keyed writes get 503 |
| Log it only for users who may write some graph | Misses the reported case, in which the token has no grant |
| Log it at a bounded rate, and answer 504 beyond that | Could work, but needs a quota of keys and a new `Refusal` in the log. Cluster version 4 would replay the refusal as 409 |
| Ask all nodes for a pending attempt | A paused node does not answer, and an attempt in a proxy is on no node |
| Answer 504 to every refused keyed write | Hides the refusal of a first attempt |

**Change.** The row of 403 now says that a pending attempt may commit. That is not a fix.

**Test.** `tests/known-issues/test_commit_after_keyed_403.py` is an expected failure, and its control passes.
