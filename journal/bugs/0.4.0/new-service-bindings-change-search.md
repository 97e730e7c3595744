# The bindings of a `SERVICE` changed its search

**Found by** an independent tester of clients (a model), before the release. It was a regression of [an earlier fix](new-contains-misses-matches.md).

**How it showed.** `?s :label ?t SERVICE <nunatak> { ?t bif:contains "kinase" }` matched local strings that the endpoint lacks. With `GRAPH` or `OPTIONAL` in the pattern, the endpoint answered 400.

**Cause.** The caller sends its bindings as `VALUES`, and the endpoint tests a value from `VALUES` instead of searching its strings.

**Fix.** If a sent variable has a free search, the pattern becomes a subquery with `OFFSET 0`, which [no outer value enters](new-contains-refuses-computed-values.md).

**Alternative.** The tester suggested not to send that variable. The endpoint would then return every match for each block, and the halves of a combined call, which share one table, would repeat solutions.

**Not covered.** A caller of 0.4.0, or of another product, sends the plain `VALUES`. The endpoint cannot tell that from a query whose author wants the values tested.

**Cost.** Each call with bindings traverses its pattern once for each sent variable.

**Test.** `ServiceSearchTest`.
