# JSON-LD dropped a value under a term with two meanings

**Found by** the author of [the check for dropped values](new-parsers-drop-input.md) (a model).

**How it showed.** With `data` as `@graph` in one context and as a property in another, a value directly in that graph was lost, with status 204.

**Cause.** `JsonLdDropCheck` guessed one meaning per term for the whole file. It also missed an alias of an alias, and everything under a term that was `@json` anywhere.

**Fix.** The check walks the document with Titanium's own active contexts, so each key has the meaning that expansion gives it. That replaces the
[markers](new-jsonld-alias-false-refusal.md) and the second expansion that found an ignored key. Marking every possible meaning was rejected: it refuses a value under a term
that is undefined in its scope. Reading the expansion showed three more silent drops, now errors: a value or list in a graph container, a type that is mapped to null, and `@annotation`.

A random test compares the check with the expansion. Its only real disagreements were sets as the value of `@nest`, which Titanium expands in another context
and which are now refused. It then passed 100,000 seeds, skipping invalid documents; it keeps 10,000.

**Cost.** The contexts of every document are processed twice.

**Test.** Ten cases of `JsonLdParserTest.refusesWhatWouldBeLost`, and `refusesExactlyTheDocumentsThatLoseAValue`, failed without the fix.
