# A file that was rewritten during a load committed as a mixture

**Found by.** An independent tester of the command line (a model).

**How it showed.** `cp` over the input, with the same size, gave a commit with parts of both versions.

**Cause.** The end of a pass compared only the number of bytes.

**Fix.** Each pass compares the size and modification time with those of the listing, at its start and its end. A rename or deletion of the open file stays harmless.

**Cost.** `touch` on an input fails its load. A rewrite that restores the modification time is not detected.

**Test.** `InputFilesTest.detectsARewriteOfTheSameSize`.
