# The refusal of a single request blamed other requests

**Found by** a model, in the first version of `ValidationMemoryTest`.

**How it showed.** On an embedded node with 384 MiB, the only request, a large validation, got 503 "other requests hold the node's memory" instead of 413.

**Cause.** One request may hold 40% of the heap, and large requests together 85% of the shared half. The second limit is the lower one once the log and replication exceed their reserve by 2.9% of the heap.
They exceeded it by 5.6%, because an embedded node takes the `SizeLimit` values from the larger heap of the test's JVM.

**Wrong guess.** That small nodes always do this. Idle processes gave 413: single nodes with `256m`, `300m`, `400m`, `500m` and `750m`, and three nodes with `256m` and `300m`.
At `256m` the margin is only 150 KB, so a busy node can meet the same case.

**Fix.** The status is no bug: the request is within its limit, and fits once the log and replication shrink. A 413 would also use up its idempotency key.
The message was wrong. If a request would not fit even alone, it now names the log and replication, and both sizes. There is no cost.

**Test.** `NodeMemoryTest.theRefusalOfASingleRequestNamesTheSystemThatHoldsItsMemory` failed without the fix.
