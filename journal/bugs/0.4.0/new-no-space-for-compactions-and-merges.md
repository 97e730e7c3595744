# New bugs: Deletions and loads took the space that their merges needed

**Found by** an independent tester of storage (a model), after [the disk account](new-writers-bypass-disk-limit.md).

| How it showed | Cause | Fix |
|---|---|---|
| Three nodes of one host with 32 MiB free accepted 12 of 100 deletions, and then no write for 110 s | Deletions went down to 16 MiB, where a compaction could take 4 MiB per node. A partition took 5 | The account keeps the largest partition, once per node of the host, from all writers but compactions that drop data |
| One load on six nodes with one disk of 1,300 MiB halted them all | Each node compared the free space with its own merge only, and the merge reserved nothing | Staged segments count once per node of the host. Each step of the merge reserves its size, and fails the seal after 10 s without space |

The merge's reservation matters more since [writes wait for space](new-full-minority-disk.md): a merge that filled all disks would keep the log from recording its abort.
A failed merge also kept its finished files until the next start; it now deletes them.

**Rejected.** Smaller compactions free nothing, because a file stays until all its rows are rewritten.
A reservation of the whole merge would count its finished files twice, and refuse commits meanwhile. A step that fails at its first refusal would fail on the reservations of the other steps.

**Cost.** One more pass over the partitions when a compaction is planned, and one `statvfs` per step of a merge.
Nodes of one host refuse writes and loads earlier, also if they have separate disks. The reported free space is lower by what the largest compaction needs beyond 12 MiB.

**What remains.** If another program takes the space of that compaction, deletions stay refused until space is added or the ballast is deleted.
A compaction could also [write more than it had reserved](new-compaction-exceeds-reservation.md).

**Test.** Three new cases of `LsmStoreTest`, and the tester's two scenarios.
