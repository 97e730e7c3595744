# Bug 43: JSON-LD resolves relative IRIs wrongly

**Found by** an independent tester of users' reports (a model).

**Symptom.** `"@id": ""` kept the fragment of `@base`, and `a/../x` against `http://ex.org` gave `http://ex.org//x`.

**Cause.** Titanium 1.7.0 resolves references itself, with no hook for another resolver. Its source shows more departures from RFC 3986:
it appends a dot to a base that ends with a colon, drops or misplaces the query of a base without an authority, and takes
`a/b:c` for absolute, which was then refused under `@base`.

**Fix.** `JsonLdEscapes.escapeBase` gives every base a form that Titanium resolves correctly, with markers for a missing authority or path and around
the fragment, which are removed afterwards. Colons that cannot end a scheme are hidden. A first version marked only bases with a
query; the comparison with `IriSyntax` showed that a relative `@base` then lost its query.

**Cost.** Such documents now give other IRIs than those already stored from them.

**Test.** `JsonLdParserTest.resolvesReferencesAsTheOtherFormatsDo` compares 13 bases and 23 references with `IriSyntax`, as the document's
base, as `@base`, and as a relative `@base`. It failed without the fix.

**Scenario.** `reports-jsonld-base-resolution` failed on 0.2.0. It passes, with its control.
