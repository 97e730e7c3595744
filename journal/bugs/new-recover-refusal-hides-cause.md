# A refusal of `recover` hid its cause

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A survivor had collected the timestamp to which it would have to return, and `recover` counted all ranges as lacking a replica.

**Cause.** The planner left that survivor out, and then the next one, and counted the ranges of the nodes that remained.

**Fix.** The refusal names each such node, the needed timestamp and its oldest one. The plans are unchanged, so there is no cost.

**Test.** `SurvivorHistoryTest.namesASurvivorThatHasCollectedTheNeededTimestamp` failed without the fix, with the tester's message.
