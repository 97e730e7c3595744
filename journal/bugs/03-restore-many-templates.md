# Bug 03: A backup with more than 262,144 IRI templates cannot be restored

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `restore` into a new cluster failed with "the cluster has already given term IDs of the backup to other terms", on every attempt.

**Cause.** An IRI whose template has an index of 2^18 or more is stored whole. The restore passed it to `internTerms`, which first mints its
template. Shards are restored concurrently, so that template took the index of another one.

**Fix.** The restore mints terms as they are stored, with `TermResolver.internMintedTerms`. Ordering shard 0 first was not tried: a backup may
hold a whole IRI without its template. The format is unchanged, so existing backups restore. It costs nothing.

**Test.** `BackupTest.restoresIrisWhoseTemplatesExceedTheLimit` failed without the fix.

**Scenario.** `operator-restore-many-templates` failed on 0.2.0. It passes, with its control. Chains with 300,000 templates that 0.1.0 and 0.2.0 had
begun were extended and restored too.
