# Bug 52: Mixed directories without `removed-terms` gave wrong terms

**Found by** an independent tester (a model) of [an earlier fix](../new-lexicon-ahead-of-log.md#a-missing-undo-log), and given a scenario by one of staging and storage (a model).

**How it showed.** A single node committed on old `statements`, `wal` and `log` directories. Its `removed-terms` files were deleted, and the newer directories put back. It started, and 100 statements had the labels of the abandoned commit.

**Cause.** The start compared only the number of terms in each shard.

**Fix.** The checkpoint has a hash of each shard's last term. On a mismatch the node refuses to start. At first a replicated node copied its lexicon again, but `DivergedLexiconTest` requires that a node with foreign terms stops and keeps its files.
A digest of the whole shard would be exact, but reads every term on the heap, on the loop that applies commits.

The first version read a last term of any length, which copies up to 32 MiB outside the memory accounts. Terms over 64 KiB now have no hash.

**Cost.** One term per shard is read at each checkpoint and start. The protection begins with the first checkpoint under cluster version 5.

**What remains.** Two generations whose shards all end in the same terms are not told apart.

**Test.** `RemovedTermsTest.refusesTheTermsOfAnotherGenerationWithoutItsFile` failed without the fix. The scenario `staging-j6-mixed-generations-wrong-terms` failed on 0.4.0, and passes with its control.
