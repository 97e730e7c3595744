# Bug 106: Without birth times, a `chmod` and one dead node stopped the cluster (open in part)

**Found by** an independent tester of membership, recovery and clocks (a model). The project's records had admitted it.

**How it showed.** One of three nodes was down. Another, on ext4 with inodes of 128 bytes, restarted after a `chmod`, and waited for the first.

**Cause.** Without birth times, a restored [run file](../../voter-files.md#the-run-file) can have the whole stamp of the deleted one, so any change of attributes counted as a restore.

**Fix.** File systems that reuse inode numbers mostly give each use a generation, which `FS_IOC_GETVERSION` reads. Without birth times, the run file now contains its own inode's generation. A copy has the same contents in an inode with another one.
Adding the generation to the hash in the sync mark was simpler, but an upgrade and its rollback would each have left the log unverified. Release 0.4.0 does not read the contents.

**Cost.** On such a file system, one more fsync at each start and each change of the vote.

**What remains.** A file system that reports neither (`test_chmod_without_birth_times`, on ramfs) shows the same names, contents and stamps after a `chmod` as after such a restore. Safety wins there.
`name_to_handle_at` would cover NFS, but nothing says whether a handle includes a generation, so equal handles prove nothing.

**Test.** `test_chmod_with_inode_generations` failed without the fix. `InodeGenerationTest` checks both verdicts on a real file system whose other stamps are hidden.
