# A suspended node reported a lost majority

**Found by** a model, as a follow-up to [the drill that suspends a cluster](new-drill-suspends-cluster.md).

**How it showed.** Requests got 503 with `cannot reach a majority`, and `/health` with `has no leader or is catching up`. Both suggest `recover`, which is the wrong remedy after a drill. Only the log named the suspension.

**Cause.** A suspension works as a partition of one node, so the gateway could not tell the two apart.

**Fix.** `LeaderClient` asks the node for the cause of an outage. Queries, writes, loads and `/health` then name the suspension and its remedy. They omit the address of the recovered cluster, because `/health` needs no token.

**Tests.** `declared_copy`, and each `assertSuspended` of `SecondClusterTest`. That now also checks the file `suspended` and a commit, `assertServing` commits and reads a quad,
and `acknowledgedCommitsSurviveASuspension` suspends a cluster under load and ends that in both ways, with and without a power loss. These stricter checks found no further bug.
