# A delegate refused stages because its directory was old

**Found by.** An independent tester of stages (a model), who looked for the cause of the flaky `agreesWithJenaOnSlicedStages`.

**How it showed.** On nine healthy nodes the leader logged three failed attempts, "1 of 9 reachable nodes can run the stages, expected 3",
and then ran the query on the owners.

**Cause.** The leader chose slices by its own `NodeDirectory`, and the delegate selected the workers by another one. That is polled only
while a node coordinates, and only the first poll is awaited, for 100 ms. Reading the code for the same symptom gave a second cause: the
inline result of a task closed its session, and so cancelled a second task of that session on the node. A node gets one while an abandoned
backup is still running.

**Attempts.** Sending the holders with the delegated task was rejected, because it changes a message.

**Fix.** A delegate that knows too few holders polls at once, and waits until it knows enough or all nodes have replied. A session without
rows is closed by its last task.

**Cost.** A delegate with an old directory waits for one round of polls, or up to 5 s if it needs the reply of a silent node.

**Test.** `DelegatedStagesTest` (3 failed attempts without the fix) and `SessionTableTest`. `agreesWithJenaOnSlicedStages` is unchanged. It
was not seen to fail during this work, so these causes are likely, not proven.

## A third cause: a short silence of the only node of a stage

**How it showed.** After both fixes the test failed again with one failed attempt, in a CI run with a load of 70 on 32 cores. That run
logged no reason. Six runs with a print of the reason passed; two more, on far too few cores, lost their majority. With the silence limit
of `Participants` cut from 100 ms to 5 ms in a scratch build, 6 of 13 runs had a failed attempt, each with "no node is left to repeat a failed task",
three times in a relay.

**Cause.** The coordinator abandoned the tasks and rows of a silent node without checking that the stage had another node. A relay with one
task, or a small scan whose ranges share one replica, has none. So the attempt failed after 100 ms of silence, instead of stalling for 2 s
beside a hedge ([stalled stages](../../stalled-stages.md)).

**Wrong guess.** That a read copy reports an old snapshot as `WRONG_NODE`. All of the more than 20,000 refusals were `SNAPSHOT_COLLECTED`.

**Fix.** A node is replaced only if `StageTasks.canFinishWithout` holds for the stages that would be repeated.

**Cost.** If that node has really failed, the hedge answers the query, and the stalled attempt holds its rows until then.

**Test.** `StageSimulationTest.attemptSurvivesAPauseOfTheOnlyReplicaOfAStage` fails in both cases without the fix. With the fix and the 5 ms
limit, none of 79 runs had a failed attempt. The failure was not reproduced with the real limit, so it is likely, not proven, that CI met this cause.

## A fourth cause: only the first fragment fell back to the owners

**How it showed.** In those loops, 5 of 92 runs failed on "fragments that ran without stages". The two that printed a reason had
`SNAPSHOT_COLLECTED` in the second fragment of a query on read copies.

**Cause.** The test reads one snapshot until the copies collect it. If that happened between two fragments of a query, the second ran on the
coordinator alone, because `StageCoordinator.runFragments` tried the owners only while no fragment had finished.

**Fix.** It discards the finished fragments and runs all on the owners.

**Cost.** Their work is repeated, and `--analyze` counts their rows twice.

**Test.** `DelegatedStagesTest.failureOfALaterFragmentOnReadCopiesRepeatsAllOnTheOwners` fails without the fix.

## A fifth cause: a copy did not resume after its flush

**How it showed.** The test failed in two CI runs with one failed attempt. The module's tests now log the reason: `WRONG_NODE`, "the node does not have all statements at snapshot". No answer was wrong.

**Wrong guesses.** Overload, a stalled disk, and a range move that leaves a gap in a copy. Pauses of the process and a frozen file system showed nothing. A test that tolerated some refusals was written and dropped, since it hid the defect.

**Cause.** An independent reviewer (a model) reproduced it in 5 of 40 shortened runs. `DROP ALL` fills a copy's memtable, so `CopySession` queues the later log parts until the flush. Only the next part resumed that queue,
up to 1.2 s later, and a stage waits 500 ms for a copy.

**Fix.** Each tick resumes the queue. Nine runs then had no refusal.

**Test.** A slow flush can still take over 500 ms, and the refusal is then intended. So the test now waits until the copies have applied each update, and still allows no failed attempt.
That wait also hides the defect, so `CopyFlushTest` shows it in the simulation: a copy applies the commit within 35 ms, and without the fix after 27 s or more.
