# A lagging replica could answer a diverged node

**Found by** an independent tester of the fixes of bug 23 (a model), from reading the code. Six runs on real processes did not show it; the simulation does.

**Cause.** A replica checked the sender's history when a read arrived, and then waited for the snapshot. A leadership that it took for current could turn out, during that wait, to have ended before the sender's position.

**Fix.** Reads and stages check again once they have opened the snapshot. That is one more comparison per remote read.

**Test.** `DivergedReaderTest` failed without the check for reads, and `StageSessionTest` without the one for stages.
