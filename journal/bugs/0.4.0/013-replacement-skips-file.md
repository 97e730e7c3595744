# A replacement retracted the statements of a file that it skipped

**Found by.** An independent tester who followed up leads (a model).

**How it showed.** With `b.nt.part` beside `a.nt`, `load --replace DIRECTORY` warned, retracted the statements of `b` and exited with 0.

**Cause.** Only skipped lines counted as missing input.

**Fix.** A replacement is refused for every skipped file, unless `SkippedFiles` lists its name as that of a document, log, script, checksum or signature, and all of its text has no statement.
A joined loader does not know whether another replaces its graphs, so it always checks.

The first fix took a file for data if its name contained a format's extension, or if it started like RDF. It still skipped `b.zip`, `b.tar.gz`, a text file whose statements start late and most Turtle
without an extension, and it refused `ontology.owl.html` and `load.nt.log`. The second fix went by the name alone, and so skipped N-Triples in `authors.txt`, as an independent tester of loads (a model) found.
The third required both, but read only the first MiB, and took a line of a log or of Markdown for a quotation. So it still skipped statements that start late.

Now every listed file gets the same test, and is read whole: Jena parses it from each line that can begin a document, and one statement refuses the replacement. So does RDF/XML, any JSON object, and a size above 4 MiB.
Refusing every skipped file needs no guess at all, but a `README.md` or a checksum beside the data worked in 0.4.0, and is common. Statements in the middle of a line, as a log message quotes them, are input of no format, and do not count.

An independent tester of full disks (a model) then found that this skipped Turtle with a byte order mark, in UTF-16, or with an error in its first statement, and took 20 to 30 s for a log of 3 MB whose lines start with a bracket.
Each parse had begun without the prefixes, and with a new buffer of 128 Ki characters. `StatementFinder` now keeps the prefixes and the base, uses a small buffer, and gives up, which refuses, after 32 Mi parsed characters.
Byte order marks are dropped, and a NUL refuses any file that is not named as a binary format. Accepting undeclared prefixes was rejected, because nested keys of YAML parse as statements.
The new tests also showed that a line such as `(1) assert copyright` refused a replacement, since Jena emits a list before its statement; that no longer counts.
The time is linear, but a line that starts like Turtle still costs two failed parses: 300,000 lines of `(12) done` took 40 s on an overloaded machine, and those of `(main) done` 0.5 s.

That still skipped Turtle whose prefixes are all undeclared, such as a later part of a split file. So `StatementFinder` no longer parses: one regular expression looks for the tokens of a subject, a predicate and an object.
Keys of YAML and tags of HTML count only if punctuation ends the statement. Its first drafts took `):` before a docstring of Python, and most random bytes, for a statement about a list.
Of 1,590 RDF files, mostly of the W3C suites, it finds 1,509 and the parser 1,365. It misses only nine of the parser's, all negative syntax tests with a literal as subject or a stray list, and no valid one after the directives are removed.
4 MiB of `(12) done` take about 1 s. That change had [two regressions](new-skipped-file-tokens.md), whose fix runs the parser as well.

**Cost.** Of 4,050 documents, scripts and images of a Linux system, the expression refuses 58 and the parser 16. Any unlisted file, such as `notes.txt` or `a.nt.bak`, refuses a replacement from its directory, as does a `README.md` with an example of Turtle, or a large log. Hidden files are still ignored.

**Test.** `InputFilesTest`; `aReplacementRefusesStatementsAfterAHeader` has the late statements. Nine cases without declared prefixes failed with the parser.
