# A replacement retracted the statements of a file that it skipped

**Found by.** An independent tester who followed up leads (a model).

**How it showed.** With `b.nt.part` beside `a.nt`, `load --replace DIRECTORY` warned, retracted the statements of `b` and exited with 0.

**Cause.** Only skipped lines counted as missing input.

**Fix.** `SkippedFiles` takes a file for data if its name contains a format's extension and none of a checksum or signature, or if it starts like RDF. The name alone would miss `part-00001`, and the
contents alone a download that is still empty. A joined loader does not know whether another replaces its graphs, so it always checks.

**Cost.** A copy such as `a.nt.bak` in the directory refuses a replacement. Hidden files are still ignored.

**Test.** `InputFilesTest`.
