# A restore of a graph committed wrong terms after damage to its scratch file

**Found by.** An independent tester of jobs (a model), before any release had the code.

**How it showed.** One bit of `scratch/load/0.terms` was inverted while a graph was restored from another cluster's backup. The job succeeded, and the graph had another literal.

**Cause.** [`DivergentTerms`](new-graph-restore-other-term-ids.md) checked the digests before it wrote the terms, and read them back without a checksum.

**Options.** The spill file of queries holds words and has a fixed size. One record for each frame would read up to a megabyte for each term.

**Fix.** The file is a `RecordFile`. Each term is a record, and an index record has the offsets of 128 terms. Damage fails the restore, which commits nothing.

**Cost.** 20 more bytes of disk for each term, a copy of each term while it is written, and four reads in place of two. A node of `256m` still restores a graph with three literals of 19 MB.

**Test.** `GraphRestoreJobTest.commitsNothingAfterDamageToTheScratchFileOfTerms` failed without the fix.
