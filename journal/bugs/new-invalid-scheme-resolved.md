# An IRI with an invalid scheme was resolved as a relative one

**Found by** an independent tester of clients (a model).

**How it showed.** `load` stored `<GO_REF:0000002>` from Turtle as `file:///DIRECTORY/GO_REF:0000002`, without a warning. In two directories it became two terms, which did not join.

**Cause.** `StatementSink.resolveIri` took every text without a valid scheme for a relative reference. RFC 3986 forbids a colon in the first segment of one, as the SPARQL parser already checked.

**Fix.** Turtle, TriG and RDF/XML refuse it with its position. JSON-LD still resolves it, as its IRI expansion does with every value that is not absolute.

**Cost.** Such documents used to load, and now need a valid scheme or a leading `./`.

**Test.** `RdfParserTest.refusesAnIriWithAnInvalidScheme` and the tester's scenario failed without the fix.
