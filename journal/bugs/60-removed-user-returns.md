# Bug 60: A removed token was valid again after a power loss

**Found by** an independent tester of power losses (a model).

**How it showed.** `credentials remove-user` exited 0 and the node answered 401. After a power loss the old file was back.

**Cause.** `TextFiles.writePrivateText` synced the new file and renamed it, but did not sync the directory.

**Fix.** It writes through `DurableFiles`, which came with the durable output of the operator's commands, and syncs the directory and
all parents that it creates. That covers `create`, `add-user` and `renew`. The deletion of `NAME.token` is not synced; a file that returns holds a revoked token.

**Cost.** One more fsync per file.

**Test.** `ClusterCredentialsTest.aRemovalSyncsTheFileAndThenItsDirectory` failed with the previous `TextFiles`.

**Scenario.** `power-removed-user-returns` failed on 0.2.0, and passes with its control.
