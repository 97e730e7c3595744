# Bug 16: A delayed request ran a finished restore again

**Found by** an independent tester of the protocols between nodes (a model).

**How it showed.** A start of a job that was delayed until eleven further jobs had ended replaced a graph a second time.

**Cause.** The leader recognized a repetition only while the job was in the list of jobs.

**Fix.** The log has the outcome of each request, and a request expires. This needs cluster version 5. See [late-requests.md](../../late-requests.md).

**Cost.** As described there.

**Test.** `LateChangeTest.aLateStartDoesNotBringBackARemovedJob` and `aRequestExpires` fail with the mechanism switched off.
