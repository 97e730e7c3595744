# A load committed the term IDs of another cluster

**Found by.** An independent tester of the command line (a model).

**How it showed.** Through a forwarded port, `load --replace-named-graphs` also used a standalone node on a port number of the cluster. It emptied graphs that its input did not name, and exited with 0.

**Cause.** The node list has only URLs, and no load request named its cluster.

**Fix.** Responses of `/load/` carry `Nunatak-Cluster`. The loader adopts the first value, sends it with every request, and treats a 421 or a response with another or no value as an unreachable node.
A header needs no new message layout, so it also works before an upgrade is finalized. `node decommission` checks that the status it polls shares a node with the first one.

That fix left two cases. If the endpoint ran 0.4.0 and so named no cluster, the loader adopted the first name that it saw, which could be the foreign one. It now uses only that endpoint.
And the command of 0.4.0 names no cluster. A node refuses its two requests that carry term IDs, so it can still add, but not replace. Encrypting the IDs for every user, as for restricted ones,
would have kept it working, but a foreign graph ID decrypts to an arbitrary one, and the graph would silently not be replaced. Listing only the endpoint for that command was rejected too, since joined loaders choose their common host from the list.

That refusal first began with the finalization, so the scenario still lost graphs with the command of 0.4.0 on upgraded nodes. It now holds from a node's upgrade on.
A rollback does not need the old command on a new node, and the manual of 0.4.0 asks for the command of the nodes' release. What that command sends to a node of 0.4.0 stays unchecked.

**Cost.** During a rolling upgrade, a load uses only upgraded nodes, or only its endpoint. A replacement with the command of 0.4.0 can fail as soon as one node is upgraded.

**Test.** `ResponseCheckTest.aLoaderKeepsToTheClusterThatAnswersFirst` and `aLoaderKeepsToAnEndpointThatNamesNoCluster`; `CommandOutcomeTest.aNodeRefusesTheLoadRequestsOfAnotherCluster` and `aNodeRefusesTermIdsFromALoaderThatNamesNoCluster`; `UpgradeTest.opensTheDataDirectory` before the finalization.
