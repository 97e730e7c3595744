# New bug: A full leader resigned without a successor, or appended records without end

**Found by** an independent tester of full disks (a model), in the fix of [the full minority](new-full-minority-disk.md).

**How it showed.** With all three disks at 0 bytes, queries got 503 in 2 of 7 fills. A full sole leader appended 10 records a second, and refused writes with "the leader hears from no more than half of all nodes".

**Cause.** `Handover` took one committed record as the proof that a majority can elect a successor. A full disk still appends within the last block of the log, but a vote needs a new file.
A sole leader repeated that record at each heartbeat. A full node sends no progress reports, so the leader counted it as silent.

**Fix.** A full leader starts a handover only if a majority of the voters is reachable and has reported free space. If its own disk has no byte left, only later reports count, because disks often fill together.
A sole voter starts none. A node below its floor of 2 MiB reports 0 bytes, and the refusal names such nodes.

The first attempt always waited for later reports. `aFullMinorityPausesRestartsAndCatchesUp` showed that the leader then used up its space for a start within that second.

**Cost.** A leader at 0 bytes hands over up to a second later. Disks that fill between their last report and the election still leave no leader until there is space.

**Test.** `FullDiskTest.aFullLeaderNeitherResignsNorAppendsWhileNoMajorityHasSpace` and `aRefusalNamesTheFullDisksOfSilentNodes`.
