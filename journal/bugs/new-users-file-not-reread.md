# Bug: After one failed read, a node never read the users file again

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Root installed a new `users` file and gave it to the node's user 3 s later. The removed token kept working, and the added one got 401.

**Cause.** The node recorded the file's modification time before it read the file, and `chown` does not change that time.

**Fix.** The node reads the file at every interval and keeps no time.

**Cost.** Two reads of a small file per second.

**Tests.** `ClusterCredentialsTest.aChangeTakesEffectWithoutANewModificationTime` failed before the fix.
`aMissingFileGrantsNothingUntilItIsBack` covers the recovery from a failed read.

**Scenario.** `tester-operator-users-file-not-reread` failed on 0.2.0, and passes with its control.
