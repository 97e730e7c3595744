# `DELETE WHERE` ignored an empty `GRAPH` block

**Found by** an independent tester of clients (a model). Release 0.2.0 has the bug too.

**How it showed.** `DELETE WHERE { ?s :source ?g GRAPH ?g {} }` also deleted where the graph `?g` was absent. The long form, with the same text as template and pattern, did not.

**Cause.** The pattern was built from Jena's list of quads, which has no entry for an empty block.

**Fix.** The parser records the name of each block, and the pattern requires those graphs. Refusing the form was rejected, since it is valid SPARQL.
`CONSTRUCT WHERE`, the other short form, allows no `GRAPH`.

**Cost.** None known.

**Test.** Three cases of `UpdateTest.emptyGraphBlockOfDeleteWhereRequiresItsGraph` failed without the fix, as did the tester's scenario.
