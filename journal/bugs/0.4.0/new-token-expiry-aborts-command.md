# A command aborted its request when its token expired

**Found by.** An independent tester of clients (a model).

**How it showed.** A long `nunatak query` or `update` failed a minute after its OIDC token had expired, and blamed the node.
Commands that send many requests could not use a renewed `--token-file`.

**Cause.** The command asks `/running` with the same token, and took the 401 for a lost request. It read the file once.

**Attempts.** Two fixes were rejected without a trial. If a 401 counted as a sign of life, a command would wait forever after its node's machine has
restarted. A route without credentials would let anybody make a node call all others.

**Fix.** `/running`, and no other route, accepts a token whose only defect is its expiry. The library checks `nbf` only after the expiry, so the first version also accepted a token that was never valid.
`AccessToken` reads a regular file again for every request.

**Cost.** While its key is published and its user has a grant, an expired token can learn whether a request ID is in use.
A node of 0.4.0, or a withdrawn key, still gives 401, unless the file is renewed.

**Test.** `OidcTest.anExpiredTokenCanOnlyAskWhetherARequestIsRunning` and `NodeClientTest.everyRequestHasTheLastTokenOfTheTokenFile`; both failed without the fix.
