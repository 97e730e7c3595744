# Bug 13: Dropping `<urn:x-arq:DefaultGraphNode>` deletes the default graph

**Found by** an independent tester of other stores' bug reports (a model).

**Symptom.** Requests that named that graph read, replaced or deleted the default graph. TriG put its statements into the default graph.

**Cause.** Jena marks a statement without a graph with that IRI, and the code compared graphs with the marker by equality.

**Fix.** `GraphPatterns.DEFAULT_GRAPH` is a node that equals no IRI. The output of Jena's parsers is converted by the identity of its
marker, in SPARQL and in TriG. The same mistake: a query could call the two internal functions, whose IRIs are now relative and so cannot be
written.

**Cost.** None.

**Test.** `ReservedNamesTest` failed without the fix.

**Scenario.** `reports-jena-graph-name` failed on 0.2.0. It passes, with its control.
