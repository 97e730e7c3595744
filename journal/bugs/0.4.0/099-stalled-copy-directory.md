# Bug 99: A stalled `copy-dir` on one node hung all loads

**Found by** an independent tester of reads (a model).

**How it showed.** With one node's copy file system frozen, a load through another node got no answer in 60 s.

**Cause.** The copies' writes blocked all threads of the pool that also stages loads and flushes replicas.

**Fix.** With `copy-dir`, the copies have a pool of their own. While it is blocked they fall behind, and a load waits its bounded head start for them.

**Cost.** Up to 12 more threads on such a node.

**Test.** `test_stalled_copy_directory` was the expected failure.
