# `GET /data?graph=` as N-Quads got 400 beside a `DELETE`

**Found by** an independent tester of clients (a model), in about 4% of the reads of a graph that another client kept creating and deleting.

**Cause.** The route checked at one snapshot that the graph exists, and then ran `/export` at a later one, which answers 400 for a graph without statements.

**Fix.** The separate check is gone, and the exporter answers 404 on this route. That saves a round trip. Passing the first snapshot on was rejected: nothing would have held it in between.

**Test.** `ServerDefaultsTest.readsQuadsOfAConcurrentlyDeletedGraphAtOneSnapshot` failed without the fix. It needs the race in order to fail, but not in order to pass.
