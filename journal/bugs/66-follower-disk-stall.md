# Bug 66: a stalled disk on one follower hung loads and large updates

Found by independent testers of the core and of liveness (models).

## Cause

A load waits for the seal of every replica that the leader does not suspect, and a node with a stalled disk still answered heartbeats.

## Fix

That of [bug 65](65-leader-disk-stall.md): such a node falls silent after 10 s. A time limit on the seal was rejected, because a healthy replica that misses the seal of a large load must copy all of it afterwards.

## Tests

`StalledDiskTest.aLoadDoesNotWaitForAFollower`. Scenarios `core-follower-disk-stall-seal` and `liveness-stalled-disk-load`.
