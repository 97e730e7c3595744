# Bug 28: a keyed retry committed twice once `max-log-size` had cut the log

The project's own records admitted it, and an independent test of the leads (a model) showed it: with `max-log-size = 2m`, a retry after 17 s committed again.
The limit of two million keys had the same effect.

## Cause

Voters derive the used keys from the retained log, in an index of bounded size. Both bounds could drop a key within `retention`, and a dropped key looks like a new one.

## Options

| Option | Verdict |
|---|---|
| Keep the log for the retention period, whatever its size | Writes would stop at twice the limit |
| Refuse a key whose hash is still in the index | The index does not survive a restart |
| Refuse all keyed writes while any key of the period is forgotten | An outage of up to `retention` after each restart of the leader |
| A separate file of outcomes on each voter | New voters would need a second way to copy state |
| Repeat the hashes in the log before it is cut | Chosen: the log stays the only source |

## Fix

Before a checkpoint releases entries of the retention period, the leader appends `RetainKeys` with the 64-bit hashes of their keys, and does so again until they expire.
These records do not count toward the limit; otherwise a small limit would make the leader repeat them without pause. A retry with such a key gets 504 and applies nothing.
The outcome itself is not repeated, since the leader would have to read the whole released part of the log for the request digests.

When the index could displace a key that has not expired, the leader refuses new keyed writes with 503. A restarted leader expires no key for one retention period,
so the target's 2,000 commits/s need room for 2.5 million. The hash tables were half empty; filled to their load factor, the same 64 MiB hold 3.1 million, of which 2.9 million may be unexpired.

Cost: keyed commits are limited to about 4,800/s over the default retention period. Unkeyed ones are not, and a shorter `retention` raises the rate.

## Tests

`UncertainOutcomeTest.aKeyStaysUsedAfterTheByteLimitHasReleasedItsOutcome`, which also restarts all nodes, and `OutcomeIndexTest`. Scenario `leads-key-forgotten-with-log`.
