# SIGTERM aborted results that a node computed for another

**Found by.** An independent tester of rolling restarts (a model).

**How it showed.** A client of a dedicated voter got a connection reset when the storage node that ran its query was stopped.

**Cause.** `Server.close` waited only for the requests of its own HTTP listener.

**Fix.** A stopping node refuses further forwarded queries, and waits for the accepted ones within the same `shutdown-timeout`.

**Cost.** A shutdown can take up to that timeout although the node has no client of its own.

**Test.** `QueryForwarderTest.stoppingTargetFinishesItsResultsAndRefusesNewQueries` covers the new methods, and so cannot run without them.
Only the scenario with real processes covers the call in `Server`.
