# A `LICENSE` with the GPL 3 refused a replacement

**Found by** an independent tester of searches and loads (a model), before the release. It is a regression of [the change from a parser to a regular expression](013-replacement-skips-file.md).

**How it showed.** `load --replace` refused a directory with `a.nt` and that `LICENSE`. Nothing was loaded or retracted.

**Cause.** `StatementFinder` takes any `)` for the end of a list, also within a line of prose. The license has `(1) a "consumer product",`, which is a list, `rdf:type`, a literal and a comma.
The progress line `[#1 12MiB/100MiB(12%) CN:1 DL:3MiB]` of aria2 matches in the same way.

**Fix.** The expression no longer matches a string as the class of a list. The parser still finds a whole statement of that form.

The progress line [was fixed later](../0.5.0.md).

**Test.** `fixed/test_license_refuses_replacement` failed without the fix.
