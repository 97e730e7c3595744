# JSON-LD with many scoped contexts ignored its timeout

**Found by** trying the quadratic shapes of [strict parsing](../strict-parsing.md), and variants, on a node with `--memory 800m`.

| Upload | Before | Now |
|---|---|---|
| 30,000 nodes with a context each, over 20,000 terms | 63 s, or 504 at its timeout | 504 at its timeout |
| 30,000 terms with a scoped context each | With `timeout=3`, no response in 15 s, and a core stayed busy | 504 after 3.1 s |
| A language map with 300,000 values | The same | 504 after 3.1 s |
| 250 nested contexts over 100,000 terms | With `timeout=90`, no response in 102 s, and both cores stayed busy. No exit | 413 after 0.2 s |

**Cause.** Titanium copies all terms for each context, and a map's array for each value. It calls no `tick` while it defines terms or reads a language map.
Each level of nesting keeps its copy, which in the last case needs about three times the heap.

**Fix.** The runtime also polls for cancellation in two getters that those loops call. `JsonReader` limits the keys of the contexts times the depth.

**Cost.** That limit also refuses 100,000 terms with one scoped context at five levels, on that heap.

**Not fixed.** The time stays quadratic, and the [check for dropped values](new-jsonld-ambiguous-alias.md) repeats the work on contexts. From reading the code: the values of one key of an index map are
appended without any call that could poll, and the terms of a remote context do not count toward the document's limit.

**Test.** `JsonLdParserTest.letsTheConsumerCancelTheDefinitionOfScopedTerms`, `letsTheConsumerCancelALongLanguageMap` and `refusesNestedContextsWhoseCopiesExceedTheHeap`.
