# Bug 89: The leader's windows took a small node's request memory for good

**Found by** an independent tester of stress (a model).

**How it showed.** After ordinary writes, an idle node of `256m` had 9 of 58 MB left for requests, and answered uploads, `undo` and `check` with 503.

**Cause.** The windows had fixed sizes, 118 MiB in all, and dropped entries only when they were full.

**Fix.**

| Window | Size | Release | What an older position gets |
|---|---|---|---|
| Changed statements, small term batches, internal IDs | 1/64 of the heap each, in 2 generations or more, up to 8 MiB | When full | A validation on the replicas, a new lookup, a refusal |
| Large term batches and their records | At most 1/16 of the heap, and a quarter of that | At the watermark | A new lookup |
| Idempotency keys | The leader admits keys up to 1/8 of its heap | Once the log forgets them | 504 |

A smaller table of keys was rejected. A displaced key counts as expired, so a small voter that follows a large leader and then succeeds it would commit a repetition again.

**Cost.** A leader under about `900m` admits fewer than 2.9 million keys per `key-lifetime`; one of `256m` about 690,000. Larger nodes keep their sizes.

**Tests.** `test_leader_memory_after_writes` was the expected failure. `OutcomeTableTest` and `BatchWindowTest` cover the releases, and the keys of a larger leader.
