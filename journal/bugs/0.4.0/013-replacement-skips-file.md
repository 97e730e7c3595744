# A replacement retracted the statements of a file that it skipped

**Found by.** An independent tester who followed up leads (a model).

**How it showed.** With `b.nt.part` beside `a.nt`, `load --replace DIRECTORY` warned, retracted the statements of `b` and exited with 0.

**Cause.** Only skipped lines counted as missing input.

**Fix.** A replacement is refused for every skipped file, unless `SkippedFiles` lists its name as that of a document, log, script, checksum or signature, and its first MiB is not RDF.
A joined loader does not know whether another replaces its graphs, so it always checks.

The first fix took a file for data if its name contained a format's extension, or if it started like RDF. It still skipped `b.zip`, `b.tar.gz`, a text file whose statements start late and most Turtle
without an extension, and it refused `ontology.owl.html` and `load.nt.log`. The second fix went by the name alone, and so skipped N-Triples in `authors.txt`, as an independent tester of loads (a model) found.
Now both must agree. The content is RDF if Jena parses a statement before its first error, or if it starts like RDF/XML or JSON-LD. In a plain text file, any line that starts like a statement suffices.

**Cost.** Any unlisted file, such as `notes.txt` or `a.nt.bak`, refuses a replacement from its directory, as does a plain `README` with a line of N-Triples. Hidden files are still ignored.

**Test.** `InputFilesTest`.
