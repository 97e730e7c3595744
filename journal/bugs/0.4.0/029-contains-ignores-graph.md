# A free-standing `bif:contains` ignored its `GRAPH`

**Found by.** An independent tester of public bug reports (a model).

**How it showed.** Inside `GRAPH`, a `bif:contains` without a triple pattern matched the strings of all named graphs.

**Cause.** The rewrite always searched the active graph and all named graphs. It also did so after a `BIND` or `OPTIONAL` of its variable,
where it lost computed strings or joined an unbound row with every match.

**Attempts.** The first test for a numeric operand used `NodeValue.isNumber`, and did not fire for the constants of this parser. It now
reads the datatype.

**Fix.** Inside `GRAPH` the rewrite keeps only the active graph. If an earlier part of the group binds the variable, the search is a filter.
A call that is compared with a number counts as 1 or 0; it gave no rows before.

**Cost.** None.

**Test.** New rows of `RankedSearchTest.findsExpectedSubjects`.
