# Each replacement left one term per blank node in the lexicon

**Found by.** The project's own records, and reproduced by an independent tester of loads (a model).

**How it showed.** Five replacements by the same file, with 20,000 blank nodes, grew the lexicon from 20,005 to 120,005 terms.

**Cause.** A session interned every label while it parsed. The comparison then swapped the new IDs for stored ones, and terms are never deleted.

**Fix.** `ProvisionalNodes` gives the blank nodes of a replacement IDs that one session alone knows. They travel with their labels to the session that reads the graph, which interns only the
labels that are left after the comparison. IDs from a hash of the label would need no labels in the messages, but a collision would merge two nodes, so they were rejected.
A node must have one ID during the comparison. So if any blank node arrives interned, because it names a graph or was parsed before cluster version 5, the session interns all of them first.

**Cost.** The labels of changed components are interned by one thread of one node, after the parsing. Labels count toward the memory of the comparison.

**Not changed.** `PUT` still interns its labels while it parses, and so does a load that lacks the memory for the comparison, which uses all of them.

**Test.** `BulkLoadTest.anUnchangedReplacementInternsNoBlankNodeLabels` and `aReplacementKeepsABlankNodeThatAlsoNamesAGraphWhole`.
