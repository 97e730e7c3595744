# Bug 69: A new leader polled for good

**Found by** two independent testers, of the core and of liveness (models).

**How it showed.** With half of the nodes down, a new leader served no query, although a majority of the voters had elected it. `/health` was 200,
updates waited, and nothing was logged. It also refused the joins that it needed: of an emptied node, and of members on new addresses.

**Cause.** A leader served nothing until more than half of all nodes had reported. That poll exposes a log that lacks entries which other nodes have applied.

**Why a shorter poll is safe.** While fewer than half of the voters have lost data, Raft and `RollbackGuard` give the leader every committed entry, so
the poll can find nothing. It guards against more than is promised: most voters restored from copies. That case keeps the whole poll, because
such a log is unverified at its start. Writes need recent reports of more than half of all nodes in any case, and a late report still ends the leadership.

**Fix.** After 2 s a leader ends its poll, and logs that it serves only queries. It goes on polling if its log has been unverified and no leader has
served since; it then logs that, answers 503, and its nodes are not ready. During the poll, members on new addresses and new nodes on a member's address may join.

**Cost.** If most voters are rolled back without a trace, and the nodes that know better are unreachable, queries now get old answers after 2 s instead of 503.

**Test.** `LeaderPollTest`; its three cases with intact voters failed before the fix. `VoterRollbackTest` is unchanged.

**A regression of this fix.** At first only the process remembered that its log had been unverified. A tester (a model) suspected that from the code, and real processes confirmed it, 2 of 2.
The three voters of four nodes were restored from copies, verified each other, and logged "serving nothing". Two of them were restarted, and answered without an acknowledged commit.
Without the restart they answered 503. Now the file `restored` is written before the log becomes verified, and deleted at the first heartbeat of a serving leader, or by `recover`.
The second case of `restoredVotersServeNothingUntilAnEmptiedNodeHasRejoined` failed before. A first scenario showed nothing, because it killed the voters before they had saved their verification.
The file is local: a leader whose own log was never unverified still ends its poll after 2 s.

**Scenarios.** `core-queries-need-node-majority`, `liveness-queries-stop-after-election`, `liveness-emptied-node-cannot-join` and
`liveness-new-addresses` failed on 0.2.0, and pass with their controls.
