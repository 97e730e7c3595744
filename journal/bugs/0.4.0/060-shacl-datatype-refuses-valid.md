# 60. `sh:datatype` refused valid URLs, years and durations

**Found by** an independent tester of commits (a model), on real processes.

**Symptom.** An `xsd:anyURI` with `%` or brackets, `P3000000000D` and a year of ten digits got 422.

**Cause.** Jena's validators implement XML Schema 1.0, with fields of 32 bits.

**Fix.** `LiteralValue.isIllTyped` uses the parsers of SPARQL expressions. Durations are matched against their lexical space, because those parsers bound the fields too.

**Cost.** None.

**Test.** `ConstraintsTest.evaluatesAsShaclCoreSpecifies`.
