# New bug: A `SERVICE` inside `GRAPH ?g` gives all graphs the same random values

**Found by** a fixer's random comparison of `SERVICE` queries (a model). Release 0.2.0 has the bug too.

**Symptom.** With two named graphs, `GRAPH ?g { SERVICE <...> { BIND(STRUUID() AS ?u) } }` returns one UUID twice. SPARQL evaluates the
pattern once per graph, and without `SERVICE` the UUIDs differ. `UUID`, `RAND` and `BNODE` repeat in the same way.

Six of 1,295 random queries differed. All six have `STRUUID` in a `SERVICE` under `GRAPH` with a variable, three of them inside another
`SERVICE`, and all have the expected row count. They were not reduced one by one.

**Cause.** Inferred from the results: one remote result is joined with all graph names.

**Fix.** Open, and not attempted: it was found too shortly before the release to test a change of the planner. A `BIND` after the
`SERVICE` gives each graph its own value.

**Test.** `tests/known-issues/test_service_uuid_per_graph.py` is an expected failure. Its control omits the `SERVICE`, and passes.
