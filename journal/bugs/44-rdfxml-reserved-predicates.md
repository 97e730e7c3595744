# Bug 44: RDF/XML output changes `rdf:li`, and is invalid for other names

**Found by** an independent tester of other stores' bug reports (a model).

**Symptom.** The response had status 200, and meant other statements or did not parse.

**Cause.** The writer checked only that a predicate ends in a name, by the rules of XML 1.1.

**Fix.** `RdfXmlNames` refuses the syntax names and the `xmlns` namespace, and uses the name characters of the loader's parser. Jena's table
of those characters is marked for removal, so it asks Woodstox. U+FFFE and U+FFFF in a literal still give a document that parsers reject, as
control characters do.

**Cost.** None.

**Test.** `ResultWritersTest.rdfXmlRefusesAPredicateThatParsersWouldMisread` failed without the fix.

**Scenario.** `reports-rdfxml-reserved-predicates` failed on 0.2.0. It passes, with its control.
