# New bug: A random function in a nested `GRAPH` takes time in graphs times rows

**Found by** an independent tester of queries (a model).

**Symptom.** With 5,000 graphs, `GRAPH ?g { ?s :next ?o GRAPH :labels { ?o :label ?v BIND(UUID() AS ?id) } }` exceeded 30 s, also for one value of `?g`.
It is a regression of [the fix for repeated values](new-service-uuid-per-graph.md).

**Cause.** The inner group was joined with all graph names, and then evaluated whole because it is not repeatable.

**Fix.** The planner may use a `KeyedJoin` on the variables that both sides always bind, here `?g` and `?o`. They divide the result into disjoint parts, so each solution
still has one random value. A key of only `?g` would have left the query over all graphs quadratic. The tester's four queries take at most 1.6 s.

**Cost.** About 13 µs per key. The planner assumes 1,000 graphs, so with two graphs and 200,000 rows it also takes this plan: 2.5 s, against 0.5 s in 0.2.0 (one run, busy machine).
With data on other nodes, a key is assumed to cost 1 ms, which leaves unselective queries with the product; not measured. A nested subquery with `LIMIT` still runs for every graph.

**Test.** `RepeatabilityTest.nestedGraphPatternRunsOnlyForTheValuesThatItIsJoinedWith` failed without the fix.
