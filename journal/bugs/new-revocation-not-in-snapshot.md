# A lagging node kept a revoked grant

## Symptom

One of seven nodes was paused, `PUT /roles` returned, and the node was resumed 0.3 s later. In two of seven such trials it gave the user the revoked graphs, and once it committed a write.

## Cause

A node trusts its own rules once it has applied the current snapshot. The leader acknowledged a change of roles when the log committed it, which does not advance the snapshot.
The only test of a lagging node kept it isolated, so it got no snapshot at all.

## Fix

The leader answers once every new snapshot includes the change. A command that changes nothing waits too, since it may repeat one that timed out. `AccessRulesTest` fails without the first part; 21 trials on real processes passed.
