# Bug 40: a `POST /data` with an expired key was merged into the earlier graph

Found by an independent test of the leads (a model).

## Cause

The new graph's IRI is derived from the key, so that a retry names the same graph. The IRI outlives the key.

## Fix

If that graph exists and the key has no outcome, the request gets 422 and applies nothing. A random IRI stored with the outcome would let the request succeed, but
changes the stored form of every commit, for a client that reuses keys against the documents' advice.

## Tests

`KeyExpiryTest.anExpiredKeyAddsNothingToTheGraphThatItCreated`. Scenario `leads-post-key-reuses-graph`.
