# After `recover`, survivors on new addresses found no leader

**Found by** an independent tester (a model), who saw it once.

**How it showed.** Four survivors started on new ports, and three kept logging "finding no leader". The leader must be in no `join` list and start before the others,
and the first entry of the list must be a lost node. Three runs that lacked one of the last two conditions passed.

**Cause.** A recovery leaves one log voter, which elects itself and so stops searching the `join` list. It then calls only the recorded addresses and the first entry.

**Fix.** A leader that misses more than half of the other nodes calls the entries in turn, five addresses per second.
The first attempt did so only on a sole voter. It failed in the simulation with copied directories: such a leader commits nothing before it hears from a majority, so its state still names the old voters.

**Cost.** Those calls.

**Test.** `SurvivorHistoryTest.survivorsOnNewAddressesFindALeaderThatIsNoSeed` failed without the fix. The run on real processes passes with it.

**A regression.** An independent tester of this fix (a model) started an empty node without `join` at the address of a decommissioned seed. It took the leader's call for an invitation and joined.
These calls are now marked as no invitation. `SurvivorHistoryTest.theSearchForSurvivorsDoesNotInviteAnEmptyNodeAtASeed` failed without that.
