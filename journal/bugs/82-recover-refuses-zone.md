# Bug 82: `recover` refused a complete zone, or the one survivor of three

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** "No complete replica" for a zone whose log voter was half a second behind its other node, and for a sole survivor that
was still copying a load.

**Cause.** A replica could not go back, so one that was ahead of the plan, or had any gap, did not count.

**Fix.** The plan takes the highest position at which every range has a replica. `ReplicaRewinder` writes a checkpoint at that position,
and then rewrites each range that has later versions by exporting and importing the earlier ones. The new history starts with a checkpoint
record of the final metadata, so the range map of that position need not be known. Sealed loads that the kept log does not publish are
deleted, because the new cluster reuses their IDs. A survivor that has collected the position is unusable, and so is
one that is ahead and not needed: it keeps its later commits, as before.

Removing versions inside the segment index would write less, but needs a second way to change history slices. Copying into a new
directory would need twice the space, and lose the sealed loads.

**Cost.** A rewind rewrites the affected ranges once. A forgotten survivor can now lead to an early timestamp instead of a refusal; the plan says `Rewound` then.

**Test.** `SurvivorHistoryTest.rewindsANodeThatIsAheadOfTheVoterOfItsZone` and `keepsWhatPrecedesALoadThatTheSurvivorHasMissed`, which
failed on the old classes. `RandomRecoveryTest` loses two zones at a random moment, and compares the third with the model.

**Scenario.** `operator-recover-zone` and `operator-recover-missed-load` failed on 0.2.0, and pass with their controls.
