# Bug 35: the keyed retry of a committed Graph Store write got 410

Found by an independent tester of clients (a model). The write named a base snapshot that was collected before the retry.

## Cause

`UpdateRunner.writeGraph` opened the snapshot before it knew the request's digest, and, unlike `/update`, looked for no first outcome after a failure.

## Fix

A keyed Graph Store write first asks whether its key is used. If so, it only hashes the documents and returns the first outcome, or 422.
Looking the key up after a failure was the other option; it would have read the rest of an upload of any size before each 400.

Cost: one more call to the leader per keyed Graph Store write. A retry no longer parses or stages anything.

## Tests

`KeyExpiryTest.aRetriedGraphStoreWriteDoesNotNeedItsBaseSnapshot`. Scenario `clients-keyed-graph-store-retry`.
