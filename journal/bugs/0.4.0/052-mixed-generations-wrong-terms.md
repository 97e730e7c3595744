# Bug 52: Mixed directories without `removed-terms` gave wrong terms (open in part)

**Found by** an independent tester (a model) of [an earlier fix](../new-lexicon-ahead-of-log.md#a-missing-undo-log), and given a scenario by one of staging and storage (a model).

**How it showed.** A single node committed on old `statements`, `wal` and `log` directories. Its `removed-terms` files were deleted, and the newer directories put back. It started, and 100 statements had the labels of the abandoned commit.

**Cause.** The start compared only the number of terms in each shard.

**The first fix was not enough.** It stored a hash of each shard's last term, because a digest would have read every term on the heap, on the loop that applies commits. Two generations that end in the same terms still gave wrong ones.

**Fix.** The checkpoint has the digest of each shard. Segments already store theirs, and the runs on the heap now add up the hashes that interning computes anyway, so a checkpoint reads no term. A rewind stores the digests too.
On a mismatch the node refuses to start. At first a replicated node copied its lexicon again, but `DivergedLexiconTest` requires that a node with foreign terms stops and keeps its files.

**Cost.** Two integer hashes per new term. Each start reads the segments of release 0.2.0 and earlier that no merge has replaced, because they store no digests.

**What remains.** The protection begins with the first checkpoint under cluster version 5. A shard is not compared if its digest needs a damaged block, which it can if the checkpoint ends inside a segment.
If no other shard differs, the node starts and returns wrong terms from that shard's intact blocks: `test_mixed_lexicon_with_damage` is the expected failure. Without the damage, that start is refused. So is one whose replay of the write-ahead log reads the damaged block.

**Tests.** `LexiconRecoveryTest.refusesAnotherGenerationThatEndsInTheSameTerm` failed with the first fix, and `RemovedTermsTest.refusesTheTermsOfAnotherGenerationWithoutItsFile` without any. `test_mixed_lexicon_generations` has real processes.
