# Two different reports of one load made its replicas diverge

**Found by** an independent tester of clients (a model), on real processes.

**Symptom.** A restricted user reported one load to three nodes at once, once with a further staged session. At the commit, the nodes counted 110, 10 and 10 statements.

**Cause.** Any node hosts a single loader, and nothing bound a load to one set of receipts. A replica publishes whatever it has sealed.

**Fix.** Before the first seal of a reported load, `FixLoadSegments` puts a digest of its segment IDs in the log. A report with another digest aborts the load, unless that is already published.
A digest in each seal was rejected: it changes two messages and a file, and a seal can be extended. An idempotency key as the register was rejected, because it expires before a long load does.

**Cost.** One more log record per `nunatak load`. It needs cluster version 5, so a cluster is protected only once its upgrade is finalized.

**Test.** `RestrictedLoaderTest.refusesASecondReportWithOtherSessions`.
