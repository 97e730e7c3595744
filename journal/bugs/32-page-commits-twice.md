# Bug 32: One click on Run commits an update twice

**Found by** an independent tester of clients (a model).

**Symptom.** After a node died behind a load balancer, the page reported one commit of an update that two nodes had applied.

**Cause.** Chromium repeats a request whose reused connection closes before the response, and the page sent no `Idempotency-Key`.

**Fix.** Each run of an update has a random key. After an unknown outcome, a run of the same text reuses it. A 503 now counts as unknown
too, since it may answer the repetition of a request that has committed.

**Cost.** None.

**Test.** `WebPageTest.commitsOnceIfAResponseIsLost`, in Chromium, failed without the fix.

**Scenario.** `clients-web-page-update-applied-twice` failed on 0.2.0. It passes, with its control.
