# A load committed the term IDs of another cluster

**Found by.** An independent tester of the command line (a model).

**How it showed.** Through a forwarded port, `load --replace-named-graphs` also used a standalone node on a port number of the cluster. It emptied graphs that its input did not name, and exited with 0.

**Cause.** The node list has only URLs, and no load request named its cluster.

**Fix.** Responses of `/load/` carry `Nunatak-Cluster`. The loader adopts the first value, sends it with every request, and treats a 421 or a response with another or no value as an unreachable node.
A header needs no new message layout, so it also works before an upgrade is finalized. `node decommission` checks that the status it polls shares a node with the first one.

**Cost.** During a rolling upgrade, a load whose endpoint is upgraded uses only upgraded nodes. A load through a node of 0.4.0, or by the command of 0.4.0, is not protected.

**Test.** `ResponseCheckTest.aLoaderKeepsToTheClusterThatAnswersFirst` and `CommandOutcomeTest.aNodeRefusesTheLoadRequestsOfAnotherCluster`.
