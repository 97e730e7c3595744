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
ignores them. `restore` cannot tell that a chain was spoiled before the upgrade.

**Test.** `BackupTest.refusesToExtendTheBackupOfADiscardedHistory` failed without the fix. `ShardDigestTest` covers the digests.

**Scenario.** `operator-backup-after-directory-restore` and `reports-backup-after-rollback` failed on 0.2.0. They pass, with their controls.
