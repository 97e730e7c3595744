# Bug 31: `/health?settled` is 200 while a node lacks commits and loads

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a restart, `?settled` was 200 for 1 to 3 s while the node replayed the log, and 503 once it had
reached a load that it had missed.

**Cause.** The leader required only that each node's last report had no gap. A node has no gap for a load that it has not
applied yet.

**Fix.** A status now also requires that each node is durable through the last publication and
the position of a second ago; that each log voter has the same in its own log and may vote; and that no node has
unrepaired damage. That still relies on reports of up to a second ago, in which a node that has just been stopped looks
healthy. So `?settled` makes the leader wait, for at most a second, until every node has reported after the request that
it has everything committed before it. The status does not wait, because the dashboard and the metrics poll it.

A first version also required the last change of ranges, as the note suggested. The status then flickered at each split,
and the scenario and its control failed. A move is unsettled anyway until its new replica is durable.

**Cost.** `?settled` takes 100 to 200 ms in a settled cluster, and up to a second while a node lags.

**Test.** `SettledStatusTest`. Three of its four cases fail on the old status; the fourth shows that commits and loads do not
keep a cluster unsettled. `operator-settled-too-early` failed on 0.2.0, and passes now, as does its control.
