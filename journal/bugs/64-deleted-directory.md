# Bug 64: A node exits when `statements` or `lexicon` is deleted under it (open)

**Found by** the project's own records, and reproduced by an independent tester of liveness (a model).

**How it shows.** The node exits with status 70 at its next write there. Its next start copies the data from its peers.

**Cause.** `ChannelFile` and `FileDisk.syncDirectory` report a missing directory like any failed write, which halts the node.

**Why it stays.** No fix was attempted. Nothing is lost, and the exit is documented.

**Test.** The expected failure `test_deleted_directory`.
