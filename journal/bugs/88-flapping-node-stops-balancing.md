# Bug 88: one flapping node stopped all balancing

The project's own records suspected it, and an independent tester of liveness (a model) showed it with a node that was paused for 2.5 s in every 3 s.

## Cause

Balancing waits 2 s after a node returns, and each failure of that node restarted the wait. Each of its reports also restarted the repair delay.

## Fix

`MembershipDelay` stops waiting once returns have postponed balancing for `repair-delay`. From then on the leader plans whenever all nodes are reachable.
Repairing a node by its fraction of silence was not built: the node would return after each repair and be given ranges again.

## Tests

`MembershipDelayTest`, a test of the new class. Scenario `liveness-j21-flapping-node`.
