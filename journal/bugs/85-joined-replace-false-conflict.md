# Bug 85: A joined `--replace-named-graphs` load gets a false conflict

**Found by** an independent tester of loads (a model).

**Symptom.** A statement was inserted after one loader had read its graph and before another did. The load failed with a conflict on it.

**Cause.** Each loader read at its own snapshot, and all retractions were validated against the oldest.

**Fix.** Each joined loader reports the snapshot at which it finished parsing. Once all have, they read at the latest of these, which every
host of the group computes alike. If a session is lost and that snapshot has been collected, no session holds it, and a current one is used.

The first version waited before sorting, which left the loader idle and kept the scenario from seeing the phase "sorted".

**Cost.** A joined loader reads its graphs only after the slowest has parsed its input.

**Test.** `LoadFaultTest.joinedLoadersReplaceTheirGraphsAtOneSnapshot` failed without the fix.

**Scenario.** `loads-joined-replace-false-conflict` failed on 0.2.0. It passes, with its control.
