# Nodes that joined after the survivor failed stopped the recovered cluster

**Found by** an independent tester of loads (a model), in the fixes of [bug 21](021-removed-nodes-second-cluster.md) and [bug 22](022-init-on-emptied-seeds.md).

**How it showed.** Three nodes joined while the survivor was down. After its recovery they returned and served. The recovered node exited, and advised emptying its directory, which had the only copy of its commits.

**Cause.** The survivor had never learned their IDs. So it denied having removed them, and took them for an unrelated cluster.

**Fix.** [One rule](../../second-clusters.md) compares the node IDs and timelines of both clusters, and does not depend on the caller's own ID.
Four messages advised emptying a directory: this one, that of a diverged node, that of a node that finds no cluster, and the `Unusable` line of `recover`. They now advise a new data directory.

**Cost.** A node that another cluster calls as its member calls back before it exits.

**Test.** Both cases of `SecondClusterTest.nodesThatJoinedAfterTheSurvivorFailedStop` failed without the fix.
