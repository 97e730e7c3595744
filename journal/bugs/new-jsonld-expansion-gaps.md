# Small JSON-LD uploads ended or blocked a node

**Found by** an independent tester of the [limit on expansion](new-parser-amplification.md) (a model). 0.2.0 has all of them.

| Upload | Cause | Fix |
|---|---|---|
| An ID, language or property index map with a key of 72,000 characters and 20,000 values ended a node of 1 GiB | Titanium copies the key for each value | The copies count toward the limit: 413 |
| Sixteen concurrent documents of 33 KB ended one too | Each could expand to an eighth of the heap, and reserved only 80 times its text | An expansion beyond 16 times the text plus 128 KiB takes the permit for large buffers, so they wait their turn |
| An index property of 3,600 no-break spaces ended a node of 256 MiB | It was measured before its escaping, which makes five characters of each | Strings count in escaped form, and index properties with their prefix |
| So did scoped types below the index key `@context` | The count of scoped types skipped that key | It skips no key |
| A relative `@id` of 700,000 segments ignored its timeout for a minute, and held that permit | Titanium copies the rest of the path for each segment, without a callback | `JsonLdEscapes` hides the slashes of a string after the 256th. The upload takes 0.8 s |

**Not chosen.** A limit on the slashes of every string would refuse literals with Base64 or HTML: only expansion shows which strings are IRIs.

**Cost.** A base with over 256 slashes gets 413, as does an IRI with a dot segment after that many. A map key counts for all values below it, also those of nested nodes.

**Limits.** The bound counts characters, so an expansion outside Latin-1 can take a quarter of the heap.

**Tests.** Eleven new cases in `ParserMemoryTest`, `ParseBudgetTest` and `JsonLdParserTest` failed without the fixes, as did the four scenarios.
