# 82. A 409 revealed whether a hidden graph has a term

**Found by** an independent tester of permissions (a model), on real processes.

**Symptom.** Of two statements that one commit had added, the conflict named the one with the guessed literal exactly if a hidden graph had it.

**Cause.** Validations stop at the first changed statement in the order of term IDs.

**Fix.** Without `--storage-order`, `CommitAttempt` names no statement. It formats the conflicts of small and large updates, `revert` and loads alike. Naming the least statement by its terms would need all changed statements to be read and decoded.

**Cost.** Such a user learns only whether a retraction or a read has conflicted.

**Test.** `GraphPermissionsTest.namesNoStatementInAConflictWithoutTheStorageOrder`.
