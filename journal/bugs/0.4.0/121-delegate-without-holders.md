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
