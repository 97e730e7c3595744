# Bug 24: A voter that was rolled back with its memory lost commits (open in part)

**Found by** the project's own records. [The witness poll](../../witness-poll.md) ran only after a restart.

**How it showed.** In the simulation, A and B commit while C is cut off or paused. B returns to a snapshot of its machine, and A falls silent. B and C then committed other entries at those positions, although a fourth node had applied the first ones and was reachable.

**Cause.** B does not restart, and its monotonic clock may not even show a gap. Nobody asked the fourth node.

**Options.**

| Option | Verdict |
|---|---|
| A poll before each vote | Not enough. If B or C leads at the snapshot, the two continue in that term without any vote. Each failover would also wait for the dead leader |
| B polls when it notices a pause | Not enough. A suspended machine's clocks stand still |
| A member that has not heard a majority polls before it does anything | Not built. A voter that reaches only the candidate never hears a majority, and would never vote |
| A member without a leader or a majority polls when an absent voter returns, and ignores only that voter until then | Chosen. C always notices, because B is silent during its rollback |

**Fix.** `ContactTable` reports a sender that was silent for 2 s, by elapsed time so that it covers a pause of C. If C has heard neither a leader nor a majority without that sender in this time, `WitnessPoll` runs again.
Meanwhile C answers the sender with its known versions, which may show B its rollback. No message or file changes.

The first version always waited 2 s for silent nodes. `ReconnectionTest.replacesALeaderThatFailsWhileVotersReturn` then exceeded its 1.4 s. The poll now ends as soon as the voters that have answered are a majority without any one of them, since one of those has each committed entry.

**Cost.** An ordinary failover sends no request. A voter that returns from a partition or a pause of over 2 s asks every node once. If it completes only a bare majority and some node is silent, service resumes 2 s later than before.
Each log message costs a clock reading and a map update.

**What remains.** The [proof](../../witness-poll.md#the-remainder-cannot-be-detected) holds for this rollback too: if no node with the commits is reachable, they are lost (`test_dropped_log_writes`).
So are they if B is silent for less than 2 s after C's last contact with a leader, or if C's clocks stood still as well. Until a paused leader C steps down, which takes 0.8 s, B can still confirm its old snapshot to a reader.

**Test.** `MemoryRollbackTest` suspends B, and lets a clone of its device stand for the discarded run. It covers B, C and A as the leader. Without the fix, the six cases commit different entries at one position. No real virtual machine was rolled back.
