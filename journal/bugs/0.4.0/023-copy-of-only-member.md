# Bug 23: A copy from the time of a single member served alone (open in part)

**Found by** an independent tester of membership, recovery and clocks (a model). The manual had said "Never do this".

**How it showed.** A cluster of one node was copied and grew to three. The copy replaced the first node while the others were paused. It served old data, and acknowledged commits that the cluster then lacked.

**Cause.** Its log was unverified, but named no other voter, so the wait for all voters ended at once.

**Options.**

| Option | Verdict |
|---|---|
| Wait for the `join` list | Not built. It often names only the node itself |
| A setting that confirms the copy | Not built. It would stay in the configuration, and confirm the next copy too |
| Require a confirmation for every unverified log of a sole voter | The first plan. It also stops a node whose log alone was damaged or put back, although its directory shows that it never had peers |
| Require it only if the directory is a copy too | Chosen |
| Apply that also to a sole voter with known peers | Tried. Two tests of survivors on new addresses failed. Such a leader already waits for a majority of the nodes |

**Fix.** A sole member keeps a file whose name states its own inode, and deletes it when it gets a peer. Without that evidence, an unverified sole voter waits until a later member calls it, or until a start finds the file `confirm-copy`.
`cluster start` writes that for its only node, since its directory would show others. A standalone node admits no peers, and is exempt.

**Cost.** Moving a single node that has a `join` setting, or upgrading it from 0.1.0 or 0.2.0, needs one `touch`.

Without birth times, a copy could get the inode number of the deleted original, and then served and committed alone.
`fixed/test_copy_with_reused_inode` showed it on ext4 with inodes of 128 bytes, where it creates files until one has that number. Its control does the same with birth times.
The file's name now has the inode's generation too, and the test passes.

**What remains.** A file system with neither gives no evidence. A rollback of the device keeps the inode; see [the witness poll](../../witness-poll.md).

**Test.** Two cases of `SecondClusterTest` failed without the fix. The scenario `members-h13-copy-of-only-member` failed on 0.4.0, and passes with its control.
