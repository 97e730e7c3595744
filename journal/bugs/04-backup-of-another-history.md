# Bug 04: An incremental backup after a return to copied directories holds wrong terms

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After all data directories were put back from a copy, the next backup and its restore succeeded, with other terms in the new statements.
A second tester reported the same.

**Cause.** The base was checked only by its cluster ID, which a copy keeps. The cluster had minted the same IDs again for other terms, and
the backup sent only the terms beyond the base's counts.

**Fix.** The command computes a `ShardDigest` of each shard from the terms in the chain, and the node compares it with that prefix of its
lexicon. A digest in the manifest was rejected: earlier chains have none, and bug 19 needs the chain to be read anyway. So the backup format is
unchanged, and a chain that an earlier release has already spoiled is refused too. The comparison is made at the leader's committed position,
because a backup can hold terms that are newer than any snapshot. `restore --graph` uses the same digests in place of its own comparison.

Lexicon segments have version 3 and store a hash sum per 1,024 terms, so a digest reads at most 1,023 stored terms. Those of version 2 are
hashed once per process.

The `backup` command of an earlier release sends no digests, so it can start a chain but no longer extend one. A node of an earlier release
ignores them.

**Test.** `BackupTest.refusesToExtendTheBackupOfADiscardedHistory` failed without the fix. `ShardDigestTest` covers the digests.

**Scenario.** `operator-backup-after-directory-restore` and `reports-backup-after-rollback` failed on 0.2.0. They pass, with their controls.

## Chains that were spoiled before the upgrade

Five chains were made with 0.2.0, each with a rollback between backups 1 and 2. `BackupRollbackCheck` reads a chain before `restore` sends it.

| After the rollback, the cluster | Proof in the files | `restore` |
|---|---|---|
| Has not reached the snapshot of backup 1 | Snapshot 7 follows 27 | Refuses |
| Is at that snapshot, as in the scenario | Two sets of statements at snapshot 7 | Refuses |
| Is past it, and reused an index for a term of another kind | The tag of an ID differs from its stored term | Refuses |
| Is past it, and minted a discarded term again at a later index | A shard has a term twice | Already failed, when that term got its first ID |
| Is past it, and reused indexes for terms of the same kind | None | Restored wrong terms in 0.3.0; now [refused as unverified](../backup-verification.md) |

**Why the last case cannot be detected.** Backup 2 holds a cluster ID, a snapshot, a time, a user, term counts, the terms past the counts of backup 1, and statements as IDs.
The term that took a reused index is in no file. A cluster that was never rolled back, and whose users wrote those statements with the *old* terms, gives the same files.
Templated IRIs and inline literals tell nothing either. The scenario `test_backup_after_rollback` holds such a chain.

**Rejected.** Comparing segment hashes at equal snapshots: segments end with their range, so the check sums hashes of statements. A new stream version for
"the node compared the digests": `backup` instead runs the same check, so it never adds a backup that `restore` would refuse.

**Cost.** A restore of an incremental backup reads the chain twice, and `backup` decodes its segments; both keep the kinds of the last 2^18 terms per shard, up to 64 MiB.
A rollback that discarded no term is harmless, but looks the same and is refused too. Such a chain may be the only copy, hence `--ignore-rollback`.

**Test.** `BackupTest.findsTheRollbackInAChainOfAnEarlierRelease` and `refusesToAddABackupThatARestoreWouldRefuse`.
