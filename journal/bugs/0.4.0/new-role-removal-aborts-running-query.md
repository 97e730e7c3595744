# A command aborted its query when its user lost a role

**Found by.** An independent tester of clients (a model).

**How it showed.** After the removal of a user's only role, a long `nunatak query` failed and blamed the node. The same query over HTTP finished.
A withdrawn key or an outage of the identity provider had the same effect.

**Cause.** The command asks `/running`, which checked the credentials and grants anew. It takes a refusal for a lost request.

**Attempts.** The first version let every authenticated user ask about every ID. `SecurityTest` and `RevocationTest` failed, since they require 403 on all routes for a user without grants. They were right to, and are unchanged.

**Fix.** The node that serves a request confirms it to the same `Authorization` header, without a new check. Every node confirms a request to its authenticated user, without grants.

**Cost.** A digest of the header for each request with an ID. A token that could no longer be verified worked only at the request's own node, until [a later fix](new-unverifiable-token-behind-proxy.md). Nodes of 0.4.0 behave as before.

**Test.** `HttpDispatcherTest.confirmsARunningRequestToItsCredentialsAfterTheyFail` and `OidcTest.aUserWithoutGrantsCanAskOnlyAboutItsOwnRequests` failed without the fix.
