# Bug 27: a keyed retry that ran past `retention` committed twice

Found by an independent tester of the core (a model). A retry began 3 s after the first commit and uploaded for 25 s, with `retention = 15s`.

## Cause

The key was looked up only at the submission, and the guard against forgotten outcomes covered only the positions after that submission's own first attempt.

## Options

| Option | Verdict |
|---|---|
| Hold the log while the request runs, like a snapshot | Pins end after `max-query-age`, and an upload may take days. It would also keep all other keys, past their limit (bug 28) |
| Record a position on arrival, and refuse if the leader may have forgotten anything since | Safe, but at 2,000 keyed commits/s every first upload of more than 15 minutes would be refused, at each retry too |
| That, and move the position forward with lookups while the request runs | Chosen |

## Fix

Heartbeats carry the position after which the log mentions every key of the retention period. When the head of a keyed request arrives, `KeyWatches`
records it. From 2 s on it looks the key up, at most 30 s apart, and keeps an outcome that it finds. The submission carries the position through which
the key is known to be absent. If the leader cannot vouch for the time since, it answers `Unknown` and orders nothing; the client then gets the kept outcome, or 504.

The first version opened the watch in the request's handler. The new test still saw two commits: a handler starts only when a small body has arrived whole.
The dispatcher now opens it.

Cost: one more hash and two map operations per keyed request, and one call to the leader for those that take over 2 s.

## Tests

`KeyExpiryTest.aRetryThatOutlastsTheRetentionGetsTheFirstOutcome`. Scenario `core-slow-retry-commits-twice`.

## A publication that outlived its request

An independent tester of the core (a model) retried a keyed update of 51,000 statements with `timeout=5`, after `max-log-size` had released its outcome.
The request got 504, and the update committed again 35 s later. The end of the request had closed the watch, while `BulkCommit` went on repeating the publication,
each time with a new watch, until the key expired. Without the timeout, the same repetitions ended after 60 s with 503 in place of 504.

Every keyed commit now holds the watch itself until it ends, and a lost outcome ends a load at once, as unknown. The first version still repeated the lookup that
follows the abort, for 55 s. Both cases of `UncertainOutcomeTest.aLoadWithAReleasedKeyEndsAsUnknown` failed before the fix, and the tester's two scenarios pass.
