# Bug 06: A new cluster acknowledged commits that only its first node held

**Found by** an independent tester of power losses and first starts (a model).

**How it showed.** Three new nodes started with one join list. The first acknowledged an update about 2 s before the
others held the log and the ranges, and then failed. The other two answered 503, and with the first disk the commit was gone.

**Cause.** The founder creates a cluster of one voter and one replica per range, and grows it. A majority of one was
a majority, although it had just heard from every listed node.

**Options.**

| Option | Verdict |
|---|---|
| Refuse writes while a range has fewer voters than the replication factor | Not built. It stops a single node, and a survivor after `recover` |
| Derive the count from each node's join list | Not built. The list stays the same after `recover` |
| A field in the cluster metadata | Not built. It changes the log, the write-ahead log and every checkpoint for one number |
| The count in each node's identity file | Chosen. That file needed a new version anyway |

**Fix.** The founder counts the distinct processes that answered, so a node that is listed twice counts once. Every
node that joins copies the count from its first contact, because any of them may lead before the replication is complete.
`InitialReplication` holds once every range, and the log, has that many voters, up to the replication factor (and three
for the log). Until then `WriteGuard` refuses, and `/health` and `?settled` are 503. No later state falls below it, since a
decommission must leave the replication factor; `recover` resets the count. A node without a leader now logs that every 10 s.

**Cost.** A new cluster serves a few seconds later, and not at all while a listed node that died just after answering stays
down and nothing replaces it. If the founder's disk is lost in those seconds, the directories must be emptied by hand.

**Test.** `FoundingTest.theFirstCommitSurvivesTheFounder` and `aFounderIsNotReadyUntilTheListedNodesHaveJoined`; both
failed before the fix.

**Scenario.** `power-first-start-single-copy` failed on 0.2.0, and passes with its control.
