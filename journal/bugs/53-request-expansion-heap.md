# Bug 53: one request within all limits ends a node when it is parsed

**Found by** an independent tester of guards (a model).

**How it showed.** A query or an `INSERT DATA` with a namespace of 40,000 characters, an `INSERT DATA` with 15 million one-digit objects, and a JSON-LD list of
3 million numbers each ended a node with `--memory 1g`.

**Cause.** Every reservation and limit was a multiple of the length of the text, but a name can stand for any IRI, and two characters for a statement.

**Options.** A bound from the lexer's pass over the tokens was rejected: escapes can hide a declaration from it. The parsers count instead.

**Fix.**
- `ParsedSize` reserves what outgrows the text, and gives 413 past a limit. Jena's parser and the reader of parameters count the expansion of prefixed names and relative
  IRIs; the parser of `INSERT DATA` counts its terms, quads and labels. A shape with far longer IRIs than its text is not cached.
- Listed statements are interned and applied in batches. `INSERT DATA` refuses a term that a load would refuse.
- The changes that later operations depend on are also limited by the heap.
- JSON-LD has limits on its keys and values, and on their expansion by the IRIs in its contexts. A first version counted only values and long IRIs, and a document
  just below that limit still ended the node. The expansion is an estimate: it ignores contexts from other files, and chains of short prefixes.

**Cost.** Dense requests that used to fit an idle node can get 413.

**Test.** `SmallHeapTest.refusesRequestsWhoseParsedFormExceedsTheHeap`, which failed without the fix. The scenario failed on 0.2.0 and passes.
