# A restore did not continue if its node failed while it minted terms

**Found by.** An independent tester of the protocol (a model).

**How it showed.** Another node took the job over, and waited until the outage timeout for the dead node to confirm the new timestamps.

**Cause.** The first checkpoint followed the terms, so each attempt before it began the timeline again.

**Fix.** A checkpoint follows the confirmation of the timeline.

**Cost.** Needs cluster version 5, which every new cluster has.

**Test.** `RestoreAdmissionTest.continuesIfItsNodeStopsWhileItMintsTerms`.
