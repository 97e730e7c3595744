# A replacement retracted the statements of a file that it skipped

**Found by.** An independent tester who followed up leads (a model).

**How it showed.** With `b.nt.part` beside `a.nt`, `load --replace DIRECTORY` warned, retracted the statements of `b` and exited with 0.

**Cause.** Only skipped lines counted as missing input.

**Fix.** A replacement is refused for every skipped file, unless `SkippedFiles` lists its name as that of a document, log, script, checksum or signature.
A joined loader does not know whether another replaces its graphs, so it always checks.

The first fix took a file for data if its name contained a format's extension, or if it started like RDF. It still skipped `b.zip`, `b.tar.gz`, a text file whose statements start late and most Turtle
without an extension, and it refused `ontology.owl.html` and `load.nt.log`. A wrong guess of that rule loses data, and one of the list only refuses a load.

**Cost.** Any unlisted file, such as `notes.txt` or `a.nt.bak`, refuses a replacement from its directory. Hidden files are still ignored.

**Test.** `InputFilesTest`.
