# Bug 130: `load` refused an export with a literal that the store holds

**Found by.** An independent tester of restores (a model).

**How it showed.** A node of `256m` restored and exported a literal of 24 MB, and `load` refused that export.

**Cause.** A restore accepts terms of up to a fifth of the heap, because earlier releases stored them. A parser accepts 1/32, whether or not the term is new.

**Options.**

| Option | Result |
|---|---|
| The limit of a restore for `load` | Rejected [earlier](../new-restore-smaller-heap.md): any writer could make nodes hold such terms |
| Buffering the term, and accepting it only if a lookup finds it | Rejected without a trial. The buffer, the parser's window and the lookup's copies take over half of the heap, also for a term that is then refused |
| A lookup by a hash that is computed while the term is read | Chosen |

**Fix.** Once an IRI or a literal of N-Triples or N-Quads exceeds the limit, the parser hashes it and drops its bytes. The lexicon's hash starts with the type, which only the literal's suffix gives, so it is computed for every type.
A replica finds the candidates by that hash, and compares their SHA-256. The parsed batch gets the ID in place of the term. A term that the cluster lacks is refused as before.

**Cost.** It needs cluster version 5. A refused term is read to its end, up to 256 MiB. The replica holds one copy of a stored term while it compares it.
The outcome shows whether the cluster has the term, so it applies only to users who may read all graphs. Uploads and `LOAD` keep the limit.

**Test.** The expected failure `term_above_limit` passed with the fix. It stays as a process test, because `AdminCommandsTest.restoresAndExportsTermsAboveAnEighthOfTheHeap`, which compares the loaded statements, has shorter literals and no query.
`StoredTermReferenceTest` and `LexiconStoreTest` cover the parser and the lookup.

**Second check.** Another model found no bug on three nodes of `256m`, with terms of 5 to 19.5 MB in all four positions. Exports were exact, also after other spellings, `--replace`, six concurrent loads, and with one node down.
Terms that differ only in a character, language, datatype or kind were refused, as was one of 292 MB. A restricted user got the same error for a hidden term and an absent one; response times were not compared.
