# Bug 88: Small commits filled all disks, and no node could start again

**Found by** an independent tester of staging and storage (a model). [An earlier fix](../new-update-terms-fill-low-disks.md) had left it as a limit.

**How it showed.** With 24 MiB free, about 550 updates were acknowledged. Then all three nodes exited with 70, and did so again at each start.

**Cause.** Only large writes checked the free space. A start must write the checkpoint that has just failed.

**Fix.**

| Part | Why |
|---|---|
| The leader refuses adds and new terms if the log or a touched range needs a node with less than 32 MiB | Deletions and queries keep that space. The 256 MiB of large writes would turn a usable margin into an outage |
| A node subtracts its write-ahead log since the last checkpoint from the space that it reports | That checkpoint can need up to 256 MiB, which no small constant covers |
| A start with less than 32 MiB deletes a ballast file of that size | Deletions or other programs can still fill the disk. The released space is below the limit for adds |

**The first fix was not enough.** An independent tester of the fix (a model) sent updates of 10,000 statements to nodes with 150 MiB free. All three halted in a compaction while adds were already refused, and again under the deletions that the manual advises, after which none could start.
A compaction now waits unless its input fits beside the next checkpoint and 16 MiB, deletions are refused below those 16 MiB, and the estimate of the checkpoint includes the memtables.
With one report a second, that load still overshot to 4 MiB, so a node below 256 MiB reports ten times as often.

**Nor was the second:** see [writers outside the limit](new-writers-bypass-disk-limit.md), which also changed the limit of compactions.

**Cost.** One test of an empty set per commit, and 32 MiB per node. While the disks are full, a deletion that names a term which was never stored is refused too.

**What remains.** If another program fills the disk while over 32 MiB await a checkpoint, the ballast does not suffice, and the node waits for space.
Later fixes: [a full minority](new-full-minority-disk.md), and [the space of compactions and load merges](new-no-space-for-compactions-and-merges.md).

**Test.** All three cases of `FullDiskTest` failed without the fix; `BallastFileTest` covers the file. The scenario `staging-h20-small-commits-fill-all-disks` failed on 0.4.0, and passes with its control.
