# Bug 25: A partial response looks complete

**Found by** an independent tester of clients, and one of open leads (a model).

**Symptom.** Behind nginx, a killed node gave a partial export with exit status 0. Python's line iteration missed an aborted result. The
commands accepted a response that ended inside its headers.

**Cause.** A process that ends closes its sockets in order, which ends an HTTP/1.0 body. An aborted HTTP/1.1 response also ended in order,
and CPython does not miss the last chunk. `NodeClient` checked only the status.

**Fix.** `ResetOnClose` sets `SO_LINGER` to 0 from the first chunk of a response until the socket has taken the last, and bypasses TLS's
`close_notify` meanwhile. The commands send `Nunatak-End-Marker`, and fail unless the body ends with that token; without the header in the
response they require a length or chunks. Refusing HTTP/1.0 was rejected, because it would break nginx's defaults. The marker is a request
option, so the bodies of other clients are unchanged.

**Cost.** Two `setsockopt` calls per response above 256 KiB. A client may lose more of an aborted response than before, because a reset
drops unsent bytes.

**Test.** `ProxyTest` (Debian's nginx, SIGKILL), three tests of `HttpDispatcherTest` and the new cases of `NodeClientTest` failed without
the fix. So did `ResetOnCloseTest`, for TLS.

**Scenario.** `clients-http10-truncated-result`, `clients-abort-looks-complete-in-python`, `leads-cli-cut-response` failed on 0.2.0. They
pass, with their controls.
