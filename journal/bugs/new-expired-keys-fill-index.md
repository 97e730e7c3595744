# After a restart, expired keys filled the index, and keyed writes got 503

A regression of the fix of [bug 28](28-key-forgotten-with-log.md), found by an independent tester of that fix (a model). A long query held the log, which had 3 million keyed commits.
After a restart of all voters, every keyed write was refused for a whole retention period.

## Cause

The position through which keys have expired was only on the heap, and passed from voter to voter in heartbeats. The sizing assumed that the log holds one retention period.

## Fix

Voters derive that position from the log: from the watermark and, while a snapshot holds the watermark back, from `ExpireKeys` records. They no longer take it from heartbeats.

## Tests

`UncertainOutcomeTest.expiredKeysStayExpiredAfterARestartWhileAQueryHoldsTheLog`, and the tester's scenario with 3 million commits.
