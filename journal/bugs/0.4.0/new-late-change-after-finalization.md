# A change from before the finalization could be executed after it

**Found by** a reading of the fix of [bug 16](016-delayed-job-start.md) (a model), and reproduced in the simulation.

**How it showed.** A delayed copy of the start of a job, sent under cluster version 4, brought the removed job back after the finalization.

**Cause.** The leader executed each request without a header, in any version.

**Fix.** From version 5 on, `ChangeAdmission` refuses it. `LeaderClient` sends a refused change again with a header if no attempt is unanswered.

**Cost.** A change that races with the finalization takes 300 ms longer, or gets 504 if an attempt was also lost.

**Test.** `LateChangeTest.aLateChangeFromBeforeTheFinalizationDoesNotFollowIt` and `aChangeThatTheFinalizationOvertakesIsSentAgainWithAHeader`.
