# 61. A dry run of `LOAD` stored its terms, and miscounted

**Found by** an independent tester of curation (a model), on real processes.

**Symptom.** 2,000 literals stayed in the lexicon, and a statement that an earlier operation inserted counted twice.

**Cause.** The document went to the node's encoder, past the dictionary that gives new terms a hash in a dry run.

**Fix.** A dry run encodes documents with its transaction's dictionary.

**Cost.** A dry run encodes a document on one thread.

**Test.** `UpdateOutcomeTest.aDryRunOfLoadMintsNoTermAndCountsEachStatementOnce`.
