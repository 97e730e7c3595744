# JSON-LD with many scoped contexts ignored its timeout

**Found by** trying the quadratic shapes of [strict parsing](../strict-parsing.md), and variants, on a node with `--memory 800m`.

| Upload | Before | Now |
|---|---|---|
| 30,000 nodes with a context each, over 20,000 terms | 63 s, or 504 at its timeout | 504 at its timeout |
| 30,000 terms with a scoped context each | With `timeout=3`, no response in 15 s, and a core stayed busy | 504 after 3.1 s |
| A language map with 300,000 values | The same | Stored in 5 s |
| 250 nested contexts over 100,000 terms | With `timeout=90`, no response in 102 s, and both cores stayed busy. No exit | 413 after 0.2 s |

**Cause.** Titanium copies all terms for each context, and a map's array for each value. It calls no `tick` while it defines terms or reads a language map.
Each level of nesting keeps its copy, which in the last case needs about three times the heap.

**Fix.** The runtime also polls for cancellation in two getters that those loops call. `JsonReader` limits the keys of the contexts times the depth.

**Cost.** That limit also refuses 100,000 terms with one scoped context at five levels, on that heap.

**Not fixed.** The time for scoped contexts stays quadratic, and the [check for dropped values](new-jsonld-ambiguous-alias.md) repeats the work on contexts.

**Maps.** The values of one key of an index map are appended without any call that could poll: 300,000 of them with `timeout=3` got no response in 15 s.
Titanium's loop calls only its JSON provider, so `PrefixSharingJsonProvider` replaces that. Polling in it would have kept the quadratic time. Its builder
instead appends without a copy, and only during our expansion. Index and language maps of 300,000 distinct values are now stored in 5 s, and an ID map of 150,000 keys in 3 s.
The cost is an implementation of two wide interfaces. Before, `expandsAMapWithLinearAllocation` measured 11 GB for 40,000 values. It replaces a test of the
cancellation of a language map, which relied on that slowness.

**Remote contexts** at first escaped the limit. The last case of the table, with its terms in a remote context and `timeout=60`, lost its connection after 68 s.
Their terms now count, also for the later documents of a file, because Titanium caches them. `JsonLdParserTest.countsTheTermsOfARemoteContext` failed without that.

**Test.** `JsonLdParserTest.letsTheConsumerCancelTheDefinitionOfScopedTerms`, `expandsAMapWithLinearAllocation` and `refusesNestedContextsWhoseCopiesExceedTheHeap`.
