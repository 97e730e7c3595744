# Bug: Concurrent `credentials` commands overwrote each other

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Four `remove-user` commands ran at once and exited 0. One of the tokens stayed valid.

**Cause.** Each command read, filtered and replaced the file without a lock.

**Fix.** `create`, `renew`, `add-user` and `remove-user` hold `CredentialsLock`, a file lock on `.lock` in the directory. The first
version created that file with default permissions, which `SecurityTest` rejected.

**Cost.** An empty file, and the commands wait for each other.

**Test.** `ClusterCredentialsTest.concurrentRemovalsAllTakeEffect` failed before the fix. It uses threads; the scenario uses processes.

**Scenario.** `tester-operator-concurrent-remove-user` failed on 0.2.0, and passes with its control.
