# New bug: Each change of the leader restarted the repair delay

**Found by** an independent tester of liveness (a model), by reading.

**How it showed.** In the simulation, a dead node kept its replicas for as long as the leader was restarted more often than once per `repair-delay`.

**Cause.** `NodeTracker` measured silence from the start of its leadership.

**Fix.** Heartbeats carry the silence of each suspected node, and a new leader continues from the last one that it received. It adds
that time only once the node has missed its own heartbeats too, and uses it neither for reachability nor for pins. Letting each voter measure
for itself was rejected, because a restarted voter would begin at zero.

**Cost.** One number per suspected node in a heartbeat.

**Test.** `MembershipTest.aDeadNodeIsReplacedAlthoughNoLeaderLastsForTheRepairDelay` failed before the fix.
