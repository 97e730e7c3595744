# New bug: A `SERVICE` inside `GRAPH ?g` gives all graphs the same random values

**Found by** a developer's random comparison of `SERVICE` queries (a model). Release 0.2.0 has the bug too.

**Symptom.** With two named graphs, `GRAPH ?g { SERVICE <...> { BIND(STRUUID() AS ?u) } }` returns one UUID twice. SPARQL evaluates the
pattern once per graph, and without `SERVICE` the UUIDs differ. `UUID`, `RAND` and `BNODE` repeat in the same way.

Six of 1,295 random queries differed. All six have `STRUUID` in a `SERVICE` under `GRAPH` with a variable, three of them inside another
`SERVICE`, and all have the expected row count. They were not reduced one by one.

**Cause.** A `SERVICE` does not read the active graph, so one remote result was joined with all graph names. A nested `GRAPH` had the same
mistake without any `SERVICE`: `GRAPH ?g { GRAPH :h { BIND(UUID() AS ?u) } }`. The search for random functions in a `SERVICE` also skipped `ORDER BY`.

**Fix.** `Namespace.graphSlots` names the graph variables for which a pattern is evaluated, and keeps the enclosing ones if a nested `GRAPH` has a random
function. A `SERVICE` with one binds them, and is keyed by them as by a variable endpoint. Wrapping it in `PerGraph` was rejected: that hides a variable
endpoint, and calls for all graphs however few the query selects. A `SERVICE` with only `LIMIT` or `SAMPLE` keeps its single call, which is valid for every graph.

**Cost.** One call per graph, and such a nested `GRAPH` is evaluated for every named graph. Not measured.

**Test.** All 11 cases of `RemoteAccessTest.serviceWithARandomFunctionHasOneResultPerGraph` failed without the fix, and 9 of
`RepeatabilityTest.nestedGraphPatternRunsOncePerEnclosingGraph`. The expected failure `service_uuid_per_graph` passed, and was removed.
With the new translation forced on for all patterns, `DifferentialTest` with nested graphs agreed with Jena on 2,424 queries. A first run with
twice as many nested graphs exhausted the heap that the cluster shares with Jena; which of them filled it was not established.
