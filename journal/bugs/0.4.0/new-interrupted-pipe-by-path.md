# Ctrl-C on a pipe into `update --file /dev/stdin` committed a prefix

**Found by** an independent tester of the fix of bug 65 (a model). That fix caused it.

**How it showed.** A producer wrote `CLEAR GRAPH ... ;` and was interrupted with the command. On one busy core, 11 of 30 attempts committed the prefix and exited with 0.

**Cause.** Only `-` waited for a signal after the end of its input. The new shutdown hook then kept the process alive for the commit, where 0.4.0 had exited first.

**Fix.** `update` and `load` wait at the end of every input that is no regular file, as `patch` did. That costs 0.3 s per pipe. The test also showed that `update` said nothing after a signal while it read its input; it now says that nothing was applied.

**Test.** `CommandOutcomeTest.aSignalJustAfterTheEndOfAPipeAppliesNothing` now covers both. The tester's scenario failed before the fix, and passes.
