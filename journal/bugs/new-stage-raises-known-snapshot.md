# A stage of a diverged node made intact nodes fail their queries

**Found by** an independent tester of the cluster fixes (a model).

**How it showed.** The voters' directories were put back from copies while a fourth node kept running. That node got a distributed query at a lost snapshot before the voters had a leader.
After it had been stopped, the voters answered 8 of 56 concurrent queries, with `/health` at 200. No wrong rows were seen. The scenario was not run on 0.2.0, which has the same line.

**Cause.** `StageSnapshots` recorded the coordinator's timestamp as the node's known snapshot, to open it without asking the leader. That value never decreases, and is given to later queries as the current snapshot.

**Fix.** `Gateway.openPeerSnapshot` pins the timestamp without recording it. The recorded value had also let replicas check the history of a stage's reads, so each read now names at least its own snapshot in its point.
A task also checks its coordinator's history before it publishes its output. From the code, it could otherwise return commits of a leadership that began while it ran; that was not reproduced on real processes.

**Cost.** One more comparison per task and per remote read; not measured.

**Test.** `StageSessionTest.theSnapshotOfAStageDoesNotBecomeTheKnownSnapshot`, `DivergedCoordinatorTest` and the second case of `DivergedReaderTest` failed without the fix, as did the tester's scenario.
