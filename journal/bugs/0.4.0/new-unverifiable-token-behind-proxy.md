# Behind a load balancer, a command aborts if its token cannot be verified

**Found by** a model, as the remainder of [its own fix](new-role-removal-aborts-running-query.md).

**How it shows.** A relay sends a long `nunatak query` to one node and its `/running` probes to another, which cannot read the identity provider's keys.
The command fails after `--stall-timeout`, although the query runs. With an available provider it waits. A withdrawn key takes the same path, with 401; no test shows that.

**Cause.** Only the request's own node confirms it to credentials that fail. Any other node authenticates the probe before it asks the cluster.

**Options.** These were rejected without a trial:

| Option | Verdict |
|---|---|
| The command counts 401 or 503 as a confirmation | It would wait forever for a request that is lost |
| The command repeats the probe until it reaches the right node | Balancing by least connections avoids exactly that node |
| A node remembers the tokens that it has verified | The probed node may never have seen the token |
| A node asks all others about the digest of unverified credentials | Anybody could make a node call all others. With a rate limit, anybody could use up the probes of others |
| The request ID is a secret, and a header names the serving node, which alone is asked | Could work, but the command must learn the node before the response begins. That changes the HTTP interface and a message between nodes |

**Fix.** If the credentials of a probe fail, or their verification takes over a second, the node searches the digests of the IDs and credentials of all running requests.
It fetches that list from all nodes at most once a second, and all probes share it. So nobody can raise the rate of calls, or use up the probes of others.
If a renewed token fails, the command asks again with the token of the request.

**Cost.** A client without valid credentials can make a node call each other node once a second. Such a confirmation can outlast its request by about a second.
The RPC method `server.listRequestDigests` is new; a node of 0.4.0 refuses it, so its requests are not found.

**Test.** `tests/known-issues/fixed/test_unverifiable_token_behind_proxy.py` and `NodeClientTest.probesWithTheTokenOfTheRequestIfTheRenewedOneFails` failed without the fix.
