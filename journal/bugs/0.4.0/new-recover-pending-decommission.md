# After `recover`, a pending decommission removed the survivor

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The only survivor had been decommissioning. Two nodes were added to get three replicas, and the survivor left, so that two remained.

**Cause.** The number of remaining nodes is checked when a decommission begins, and the plan kept its state.

**Fix.** The plan makes its members active. There is no cost.

**Test.** `SurvivorHistoryTest.aRecoveryCancelsTheDecommissionOfASurvivor` failed without the fix. The tester's scenario failed on 0.4.0, and passes.
