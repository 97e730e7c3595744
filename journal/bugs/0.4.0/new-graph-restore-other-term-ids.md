# `restore --graph` refused a later backup of the cluster's source

**Found by.** An independent tester of restores (a model).

**How it showed.** After a restore of backup 1, a graph could not be restored from backup 2 of the same source if that had one new term, although the manual allowed such a backup.

**Cause.** A backup holds term IDs, and the restore used them unchanged. So it needed every term of the backup in the cluster, under the same ID.

**Options.** Minting the missing terms in their order gives them their IDs only until the cluster has minted one of its own, which a serving cluster soon does. It would also store the terms of all other graphs.
Keeping all terms of the backup for a translation would make every restore of a graph write the whole lexicon to disk.

**Fix.** `DivergentTerms` compares each frame of terms with the cluster by its digest, and keeps those from the first difference of a shard in a scratch file.
`GraphRestorer` interns the ones that the selected statements have, and replaces their IDs. A job skips this if the digests of the manifest match.

**Cost.** One digest request for each frame of a streamed backup, and disk space for the terms that differ. A mistyped graph is refused only after the upload, since the cluster need not know its name.
The backup of an unrelated cluster is now accepted too, because nothing records from which cluster another was restored.

**Test.** Both cases of `GraphRestoreJobTest.translatesTheTermsThatTheClusterLacksOrHasUnderOtherIds` failed without the fix. They use an unrelated cluster, so the former expected failure `graph_restore_with_new_terms` stays as the test of a later backup of the same source.
