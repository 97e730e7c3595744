# Bug 38: Invalid IRIs get stored, and `load` refuses the export

**Found by** an independent tester of other stores' bug reports, and one of clients (a model).

**Symptom.** `IRI("_:b1")` and `SERVICE` stored IRIs without a scheme. RDF 1.2 terms from a `SERVICE` gave 500, also with `SILENT`.

**Cause.** Neither the result of Jena's `IRI` nor the terms of a response were checked. SPARQL also accepted a space or bracket in an IRI as
a `\U` escape.

**Fix.** `IRI` checks its result, `LoadableTerms` checks the terms of a `SERVICE`, and both SPARQL parsers refuse those escapes. For terms
that are already stored, the export and the change feed write a valid replacement. The same mistake: an update could store a literal above the term limit of loads, and now gets 413.
Not covered: such a literal that is already stored, and one whose escapes more than double it past the line limit of loads.

**Cost.** The export scans each IRI once more. It does not reproduce an invalid term exactly; a backup does.

**Test.** `ExportRoundTripTest` is a seeded property test of eleven write routes; those of `IRI` and `SERVICE` failed without the fix. So did
`UpdateTest.refusesToAddATermThatALoadWouldRefuse`, `RemoteAccessTest.serviceFailsForATermThatALoadRefuses` and `ResultWritersTest.exportRepairsTermsThatALoadRefuses`.

**Scenario.** `reports-export-not-loadable`, `clients-service-unchecked-terms` failed on 0.2.0. They pass, with their controls.

## Lines with long escapes

An escape takes up to six bytes and a line has four terms, so an export could have lines of 24 times the term limit; the loader buffered two.
`LineSplitter` now streams the rest of such a line, and `LineTermScanner` decodes it through a `LineWindow`, so only decoded terms are limited.
Rejected: a larger buffer (three quarters of the heap), and exporting control characters unescaped (quotes and `|` in IRIs still expand).

With `--memory 800m`, one statement with four terms at the limit was exported as a line of 270 MB, and both `load` and an upload restored it.
A line that is not buffered has no column in its error and cannot be skipped. Each token costs a null check.
A term above the limit, from an earlier release or a larger heap, is still refused, because that limit protects the heap.

`LineParserTest.limitsTheDecodedTermsOfALine` failed without the fix.
