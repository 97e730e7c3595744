# New bug: Writers outside the disk limit still halted all nodes

**Found by** an independent tester of the operator's tools (a model), after two fixes of [bug 88](088-small-commits-fill-disks.md).

**How it showed.** All three nodes exited with 70 in the first three cases.

| Free | Load | Writer that no limit counted |
|---|---|---|
| 28 MiB | One refused update of 110 KB, repeated 145 times | Terms were staged in the write-ahead logs before the leader refused them |
| 150 MiB | One writer and a few slowly read queries | The spill of their memtables |
| 60 MiB | 64 clients with updates of 40,000 statements | The commits since a node's last report |
| Under 32 MiB | The deletions that the manual advises | They took the space down to the 16 MiB at which compactions stopped too, so all writes stayed refused |

**Cause.** Each writer read the free space by itself, or not at all, and none knew what the others were about to write.

**Fix.** Each node has one `DiskAccount`. Staged terms, spills, compactions and lexicon merges reserve their size in it, down to a floor that depends on whether they free space.
The node reports the balance, and the leader's `DiskSpaceTracker` subtracts the records after the node's durable position. Those may take half of the space above 16 MiB and the node's writers the other half, so no message changed, and the fix needs no finalization.

| Part | Why |
|---|---|
| Without space for a spill, the oldest views lose their memtables | Keeping them would exhaust the heap |
| A compaction that does not fit gives way to smaller ones; derived data leaves 32 MiB | Either could block the compactions that free space |
| A checkpoint starts when the write-ahead log exceeds an eighth of the balance above 32 MiB | That log counts twice, and stayed for a minute. With an eighth of the whole balance, adds were refused that long at 55 MiB |
| The estimate includes the running checkpoint, and a damaged node still reports | The first fell to zero before the terms were written. A stale report would now end in refusals |
| A refused reference discards its staged terms | They stayed until the watermark passed |
| A new leader counts nodes that were low on space as full until they report | It admitted everything until the first reports; found while writing the fix |

**Wrong attempts.** With one floor of 4 MiB for all compactions, those beside slow queries left 7 MiB, because the queries kept the replaced files. Now only a job that drops versions goes below 32 MiB.
Reservations first counted once per node. Three nodes on one disk then compacted together under deletions, and halted; now each counts once for every node of the host (`DiskAccountTest`).
An early first report of every node kept a new cluster on disks under 64 MiB from replicating (`LogVoterDiskSpaceTest`), so only a restarted node sends one.

**Cost.** A few additions per commit, and one `statvfs` per staged batch and compaction. Near the limit, fewer large commits run at once, the more so with several nodes on one host.
A change of the leader refuses writes for up to 100 ms more if a majority has under 256 MiB. Old queries can fail for lack of disk space.

**What remained.** [A full minority](new-full-minority-disk.md) still halted, and writes stayed refused [if no compaction fitted](new-no-space-for-compactions-and-merges.md).
An attempt to reproduce the latter failed: three nodes of one host with 20 MiB free deleted all of a million statements.

**Test.** Three new cases of `FullDiskTest` and two of `LsmStoreTest` each failed with their part of the fix taken out. The tester's three scenarios failed before and pass now.
