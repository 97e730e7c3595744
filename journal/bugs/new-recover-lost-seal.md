# `recover` kept a load whose files the survivor had lost

**Found by** an independent tester of this release's fixes (a model), from reading the code.

**How it showed.** In the simulation, a survivor had a publication in its log, had not applied it, and had lost the file of its seal. The plan kept the load.
The node became the only replica of ranges with a gap that nothing could fill, and the cluster never settled. It was not tried on real processes.

**Cause.** The plan trusted the list of nodes in the publication. A running replica also checks its own seal.

**Fix.** A report lists the sealed loads and the keys that each covers. The plan ends before a load that the survivors do not have whole.

**Cost.** None.

**Test.** `SurvivorHistoryTest.keepsWhatPrecedesALoadWhoseSealTheSurvivorHasLost`, which failed without the fix.
