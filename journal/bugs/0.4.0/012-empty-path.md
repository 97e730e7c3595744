# An empty path meant the working directory

**Found by.** An independent tester of the command line (a model).

**How it showed.** `load --replace ""` replaced a graph by all RDF files below the working directory.

**Cause.** `Path.of("")` names that directory.

**Fix.** One converter refuses an empty `Path` in all commands, `InputFiles` an empty input, and `NodeClient` an empty parameter value, such as a shared location or `--committed-by`.

**Cost.** None.

**Test.** `InputFilesTest.refusesAnEmptyPath` and `ResponseCheckTest.refusesAnEmptyArgument`.
