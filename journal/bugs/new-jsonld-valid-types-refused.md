# Valid JSON-LD was refused because of its types

| Document | Found by | Cause | Fix | Test that failed without it |
|---|---|---|---|---|
| 17 KB with 2,000 strings in an array, and a relative `@base` or `@vocab` in a scoped context: 413, and `LOAD SILENT` added nothing | An independent tester of memory limits (a model). A regression of the [expansion limit](new-parser-amplification.md), in no release | Every string of an object counted as a type that applies a scoped context, so the bound was quadratic in the array's length | Only terms that have a scoped context count | `ParserMemoryTest.countsOnlyTermsWithAScopedContextAsTypes` |
| A node with `@type` and then an alias of it whose value is an array: 400, "mapped to null" | A lead, reproduced in a unit test | Titanium 1.7.0 appends the second array as one item (step 13.4.4.5 of expansion) | `JsonLdConverter` flattens it | `JsonLdParserTest.keepsWhatTitaniumDropsOrChanges` |

Titanium also accepts an array that contains `@json` as the type of a value. That was refused with the text of a `ClassCastException`, and now has a message.

**Cost.** A document with a scoped context is traversed once more. Any key could be an alias of `@type`, so thousands of repetitions of such a term in one object still count as types.
