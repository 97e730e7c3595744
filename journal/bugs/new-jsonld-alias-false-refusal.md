# New bug: Valid JSON-LD is refused because a value "belongs to no property"

**Found by** an independent tester of this release's fixes (a model). The [check for dropped values](new-parsers-drop-input.md) caused it.

**Cause.** `JsonLdDropCheck` applied an alias of a keyword in the whole file, also outside its context and to the keys of an index map.

**Fix.** The check replaces each suspect with a marker, expands that copy, and refuses the document only if a marker is missing. Following
the scopes of contexts would have repeated much of the expansion algorithm.

**Cost.** A document with a suspect is expanded twice.

**Test.** Six new cases of `JsonLdParserTest` failed without the fix.

**Scenario.** `breaker-clients-jsonld-alias-false-refusal` passes, with its control.
