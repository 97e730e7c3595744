# A validation with a high limit got 413 for little data

**Found by.** An independent tester (a model).

**How it showed.** `validate` with `limit=100000` got 413 on a node with 800 MB, even for 15 statements.

**Cause.** The route reserved 2 KiB for each possible result before it began.

**Fix.** The report reserves that for each result that it adds.

**Cost.** A report that does not fit is refused only after the work for its first results.

**Test.** `ValidationMemoryTest` failed without the fix. Its first version used a heap of 384 MiB, where a growing request [meets the node's shared limit](new-refusal-blames-other-requests.md), with 503, before its own. It now uses a user's limit.
