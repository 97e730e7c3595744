# Bug: JSON-LD drops values outside a property, and truncated Turtle is accepted

**Found by** an independent tester of clients (a model).

**Symptom.** A list, value object or scalar directly in `@graph` was dropped without an error, as was a type such as `@name`. With a prefix
whose IRI ended in `[` or a second `#`, a compact IRI was stored unexpanded. Turtle could end with `[ :p 1 ]` and no dot.

**Cause.** Titanium's expansion drops these values before the converter sees them. `JsonLdEscapes` hid the last character of the prefix, by
which Titanium recognizes one. Jena's Turtle grammar allows the end of the input there.

**Fix.** `JsonLdDropCheck` searches the unexpanded document. It knows an alias of a keyword only if all definitions of that term in the
file agree, so a value can still be dropped under a term that is `@graph` in one scope and a property in another. Expanding `@graph`
as a property would have been exact, but changes how graph containers expand, and was not built. A hidden last delimiter
gets a substitute. The Turtle tokenizer checks its last token.

An object with only `@language` is still ignored; it holds no value.

**Cost.** Two more walks over each JSON-LD document; not measured.

**Tests.** New cases of `refusesWhatWouldBeLost` and `keepsWhatTitaniumDropsOrChanges` in `JsonLdParserTest`, and
`RdfParserTest.refusesTurtleThatIsTruncatedAfterABlankNode`, failed without the fix.

**Scenario.** `tester-clients-jsonld-silent-drops` failed on 0.2.0. It passes, with its control.
