# A replay could take the terms of another history

**Found by** reading the code for [bug 52](052-mixed-generations-wrong-terms.md). It was shown on a replica's files, and not on real processes.

**Cause.** The checkpoint's digests end at the checkpoint. Beyond it, the start compared only the highest ID that the write-ahead log had interned with the length of the shard.
If the lexicon came from another continuation of that checkpoint, a batch without predicted IDs got other IDs than its statements use, and the lengths still agreed. No file had to be deleted.

**Fix.** A replay must mint the IDs of a shard in sequence. If it skips one, the start truncates that shard to the checkpoint and replays again. This needs no finalization, and costs one comparison per term.

**Test.** `LexiconRecoveryTest.replaysTheWriteAheadLogWithoutTheTermsOfAnotherHistory` failed without the fix.
