# Each replacement left one term per blank node in the lexicon

**Found by.** The project's own records, and reproduced by an independent tester of loads (a model).

**How it showed.** Five replacements by the same file, with 20,000 blank nodes, grew the lexicon from 20,005 to 120,005 terms.

**Cause.** A session interned every label while it parsed. The comparison then swapped the new IDs for stored ones, and terms are never deleted.

**Fix.** `ProvisionalNodes` gives the blank nodes of a replacement IDs that one session alone knows. They travel with their labels to the session that reads the graph, which interns only the
labels that are left after the comparison. IDs from a hash of the label would need no labels in the messages, but a collision would merge two nodes, so they were rejected.
A node must have one ID during the comparison, but arrives interned if it names a graph or was parsed before cluster version 5. The first fix then interned all labels, so one blank graph name brought the leak back.
Now the session reads the labels of the interned nodes, and replaces only their provisional IDs.

`PUT` uses the same IDs. Its parsers share one table of labels, which outlasts an evaluation, because a conflict evaluates the buffered statements again.

**Cost.** The labels of changed components are interned by one thread of one node, after the parsing. Labels count toward the memory of the comparison. The parsers of a `PUT` take a lock per blank node, and its labels took 4% of the request's memory in a test with 30,000 nodes.
That left `ReplacementConflictTest.changesOnlyTheBlankNodesThatDiffer` within 3% of its request's optional memory, a limit that falls as the log and the memtables grow.
Halving the workload was taken back. The test's node has a heap of 768 MiB instead of 384 MiB, with which the request uses 47 of 120 MB.

**Not changed.** A replacement that lacks the memory for the comparison interns all labels, since it stores all of its blank nodes.

**Test.** `BulkLoadTest.anUnchangedReplacementInternsNoBlankNodeLabels` and `aReplacementKeepsABlankNodeThatAlsoNamesAGraphWhole`; `BlankNodePutTest`.
