# Bug 45: During a change of voters, the leader's clock alone set the commit times

**Found by** an independent tester of membership, recovery and clocks (a model).

**How it showed.** The leader's clock was 45 s ahead, and both other voters were decommissioned at once. Later commits had one time 45 s ahead, and a read by time omitted them.

**Cause.** `VoterClocks` dropped the samples of the former voters before it had any of the new ones.

**Fix.** It drops them once a majority of the current voters has a sample. There is no cost.

**Test.** `VoterClocksTest` replaces both voters between two rounds. The scenario `members-voter-change-trusts-leader-clock` failed on 0.4.0, and passes with its control.
