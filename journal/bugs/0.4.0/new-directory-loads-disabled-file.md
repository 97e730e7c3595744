# `load DIRECTORY` loaded `old.nt_`

**Found by.** An independent tester of the command line (a model).

**How it showed.** A copy that was renamed to `genes.nt_` to exclude it was loaded without a warning.

**Cause.** Extensions were normalized like the value of `--format`, which drops `-` and `_`.

**Fix.** `RdfFormat.findByFileName` compares the extension exactly, apart from case.

**Cost.** None.

**Test.** `InputFilesTest.onlyAReplacementRefusesASkippedFileOfStatements`.
