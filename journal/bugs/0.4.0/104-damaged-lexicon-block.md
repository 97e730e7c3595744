# Bug 104: A damaged lexicon block kept a single node from starting

**Found by** the project's own records, and reproduced by an independent tester of staging and storage (a model).

**How it showed.** The lexicon was ahead of the write-ahead log, and one old block was damaged. The node exited with 1.

**Causes.** A truncation read and interned every kept term of a shard. And a start that verifies all files, as after any halt on damage, refused an only copy with a damaged block, which another start would have served.

**Fix.** `Lexicon.truncateShard` removes whole runs, and rewrites only the kept terms of the file that holds the cut. A crash between the two manifests puts the cut at the start of a file, unless a merge has followed. An only copy starts with damaged lexicon blocks, whose reads fail.

**What remains.** If the damage is in the terms that the truncation must rewrite or save, the node refuses, and names the file and the remedy. Leaving the block out was rejected: the hashes of its terms are unknown, so a lookup would miss them and mint a second ID.

**Tests.** Both cases of `LexiconRecoveryTest.truncatesAShardBehindADamagedBlock` failed without the fix. `test_damaged_lexicon_block` was the expected failure.
