# XML attributes, JSON-LD contexts and language tags ended a node

**Found by** an independent tester of limits (a model), as remainders of [the earlier fixes](new-parser-retention.md). Each single
upload ended a node with `--memory 256m` with status 3.

| Upload | Cause | Fix |
|---|---|---|
| 9,000 property attributes in a namespace of 20,000 characters | All their IRIs were built at once | Each is built for its statement. The upload is stored |
| 1,000 contexts with a relative `@vocab`, or 3,000 prefixes that each extend the one before | The limit on expansion assumed that short strings do not extend each other | `JsonLdDefinitions` computes the longest path through the definitions. A cycle counts once for each time that its context can apply: 413 |
| 112,000 values in a graph container | Expansion creates two objects for each | They count twice: 413 |
| A language tag `a-a-...` of 7 MB | Jena creates a string for each subtag | `TermNodes.createLanguageString` bypasses that for long tags, in documents, requests and results: 413 by the term limit |

A search for the same mistakes found that a property-valued index ended a node like a graph container, and that the length of the
document's base IRI was not counted. Both count now.

Titanium's contexts are final classes without a callback, so the resolved IRIs cannot be measured while they are built. The sum of all
context strings would have been simpler, but refuses documents that repeat a context in every node. The first attempt at the tags
missed Turtle, which created its literals through Jena's factory.

**Cost.** The bound is pessimistic for a relative `@vocab` or `@base` in a scoped context: it takes every string of an object for a
type. The IRIs of remote contexts, which the operator supplies, still do not count toward it.

**Test.** Nine new cases of `ParserMemoryTest` failed without the fixes. The five scenarios and their controls pass.
`countsTheBaseOfAJsonLdDocumentTowardItsExpansion` was added later, and fails if the base is not counted.
