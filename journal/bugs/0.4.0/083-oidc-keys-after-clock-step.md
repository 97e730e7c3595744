# 83. After a clock step, a withdrawn OIDC key kept working

**Found by** an independent tester of assumptions about libraries (a model), on real processes.

**Symptom.** After the clock was set back by an hour, a withdrawn key still admitted users, and a new one got 503.

**Cause.** Nimbus expires its cache and limits its reads by `System.currentTimeMillis`.

**Fix.** `ProviderKeySource` passes the same cache and limit a monotonic time. A token without a key ID whose signature fails now also causes a read, within that limit.

**Cost.** None.

**Test.** `OidcVerifierTest`.
