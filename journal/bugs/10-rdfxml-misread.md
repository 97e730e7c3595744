# Bug 10: RDF/XML loads with statements missing or literals changed

**Found by** an independent tester of users' reports and one of leads (both models).

**Symptom.** In XML 1.1, a CDATA section that ended in `]` swallowed the following markup, and text with `]` was sometimes repeated.
Characters above U+FFFF vanished from entity values. In most encodings, an undefined byte became U+FFFD.

**Cause.** The JDK's XML parser reported these wrong characters. Its source was not read.

**Fix.** Woodstox 7.4.0 replaces it. It opens no external entity or DTD, and `XmlEntityGuard` keeps its limits. The guard now reads the
prolog through StAX, because Woodstox's SAX parser reports no entity declarations.

Woodstox alone was not enough. It replaces bytes that an encoding leaves unassigned (windows-1252, EUC-JP), and reports other
invalid bytes without a position. A second attempt only validated the bytes on their way to the parser; a test then showed that Woodstox does
not normalize the line ends of XML 1.1 in UTF-16. `XmlTranscoder` now decodes every document strictly and gives the parser UTF-8.

**Cost.** A new dependency, which also becomes the StAX provider through which Jena reads XML results of `SERVICE`. RDF/XML is decoded
twice; not measured. Size limits now count UTF-8 bytes. Syntax errors have Woodstox's wording.

**Tests.** In `RdfXmlParserTest`, `keepsBracketsAndSupplementaryCharactersAtEveryBufferOffset`, `expandsEntitiesWithSupplementaryCharacters`
and `refusesAByteThatTheEncodingDoesNotDefine` failed without the fix. Further tests cover encodings, line ends and the guards.

**Scenarios.** `reports-rdfxml-silent-misread` and `leads-rdfxml-invalid-byte` failed on 0.2.0. Both pass, with their controls.
