# The token search in skipped files missed lists and was quadratic

**Found by** an independent tester of loads and retries (a model), with generated Turtle. Both were regressions of [the change from a parser to a regular expression](013-replacement-skips-file.md).

**How it showed.** `load --replace` skipped a `b.graph` with `(1 2)a <urn:C> .`, or with a comment after the list, and so retracted its statements.
A log of 40,000 lines of `# step (1) status:` kept the loader silent for over 45 s.

**Cause.** After `)`, the expression allowed only whitespace or an absolute IRI. From each `)` it read all later comment lines.
The parser's limit was gone, and its test had been renamed and passed for another reason.

**Fix.** The expression allows comments and adjacent predicates after a list, and refuses the file after 128 Mi character reads.
A first draft took `)<br>[` in Markdown for a statement.
The expression alone still misses valid Turtle, such as `(1 2): :o .`, which looks like Python, or a statement after a directive that spans lines.
So the parser is back as `StatementParser`, with its limit, and a file is skipped only if neither finds a statement. It passes over lines such as `(12) done`, which had made it slow.

**Cost.** Two searches for each skipped file. Other lines that start like Turtle again cost two failed parses each, in linear time. A log that exceeds a limit refuses the replacement.

**Test.** In `InputFilesTest`, the cases of `b.graph` in `aReplacementRefusesStatementsAfterAHeader`, and `aReplacementRefusesAFileWhoseInspectionIsQuadratic` for both limits, failed without the fix.
