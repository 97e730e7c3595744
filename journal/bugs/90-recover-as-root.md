# Bug 90: `recover` as root left files that the node could not open

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `identity` and the log's files belonged to root afterwards, and the node halted with `AccessDeniedException`.

**Cause.** New files belong to whoever runs the command.

**Fix.** `OwnerPreservingDisk` gives each file that root creates the owner of `identity`, before the first write. Changing owners at the
end would not survive an interruption, and the log would take it for a restored copy.

**Cost.** None.

**Test.** `OwnerPreservingDiskTest`, which needs root and is skipped otherwise.

**Scenario.** None covers this half. On directories of another user, 0.2.0 left files of root, and this version none.
