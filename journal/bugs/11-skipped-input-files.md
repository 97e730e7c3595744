# Bug 11: A dangling link or an empty `.gz` file is skipped silently

**Found by** an independent tester of loads (a model).

**Symptom.** `load --replace DIR` exited 0 and retracted the statements of a file that had become a dangling link or a `.gz` of 0 bytes.

**Cause.** `InputFiles` dropped everything but regular files before it looked for skipped ones. `Decompression` went by content only,
so an empty compressed file was an empty document.

**Fix.** A link without a target fails the load whatever its name, since it may stand for a directory. So does a named pipe or device with
an RDF extension; one without is skipped with the usual warning. Hidden entries are still ignored. A file with the extension of a
compression format that is shorter than the longest signature counts as truncated.

**Cost.** A directory with an unrelated dangling link no longer loads until the link is removed.

**Tests.** `InputFaultTest.failsForALinkWithoutATarget` and `DecompressionTest.refusesAnEmptyFileWithTheExtensionOfACompression` failed without the fix.

**Scenario.** `loads-skipped-input-files` failed on 0.2.0. It passes, with its control.
