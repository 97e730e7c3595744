# A bulk read waited for a node that had restarted

**Found by** the simulation: at a5642a26, seed 865 failed `BoundedStall`, as the only one of 1,500. A query still decoded terms 250 ms after another node's power loss.

**Cause.** A trace of the node's routed reads showed a bulk read that was sent to the machine 20 ms before it started again. A bulk read is repeated elsewhere only if its node leaves a ping
unanswered, or after 3 s. The new process answered every ping. Real machines take longer to start than the 130 ms after which the read is repeated, so this was never seen outside the simulation.

**Fix.** The answer to a ping has the age of the process, and a read that is older is repeated at once. Keeping the machine off during the check was rejected, because that changes the test and not the system.
A node that answers other reads is not pinged, so such a read can still wait for 3 s.

**Test.** `HedgePolicyTest.hedgesABulkReadThatWasSentBeforeItsNodeRestarted`. With only this change on a5642a26, seed 865 is the same run up to that read, which another replica then answers after 61 ms.
