# A file system without a size counted as full

**Found by** CI, in which `test_chmod_without_birth_times` no longer got past its setup.

**How it showed.** A node on ramfs took no commits, so two of three nodes could not commit.

**Cause.** ramfs reports a size of 0 and no free space. Since a node with a full disk pauses, it paused for ever.

**Wrong guess.** That the first failed setup came from an overloaded machine.

**Fix.** `FileDisk` takes a size of 0 for an unknown one, and reports ample space. Writes that find none still wait.

An independent tester of the operator's tools (a model) then found the same mistake, as old as 0.4.0, in three callers that asked the JDK directly: a query that spills got 413, `LOAD` 503, and a loader
did not spool. All four now use `FileDisk.readUsableBytes`. The first commit for that left out the loader, as a tester of backups (a model) showed.

**Test.** `fixed/test_unsized_file_system`, `fixed/test_unsized_spill_directory` and `fixed/test_unsized_spool_directory`, which fail without their fixes.
