# Bug 64: A duplicate of a refused submission committed

**Found by** an independent tester of the protocols between nodes (a model).

**How it showed.** A proxy repeated one frame of an update that had got 503, and it committed. TCP alone does not repeat bytes.

**Cause.** The refusals of `WriteGuard` are temporary and leave no record, so a refusal is final only if each call arrives at most once. The simulation duplicated only one-way messages.

**Fix.** `DuplicateCallFilter` lets each call of a submission or a change reach its handler once, on any connection. Each process now counts its call IDs from a random number, so the format is unchanged.
A restarted leader has forgotten the calls, but has a later term, in which it refuses them. The simulation duplicates calls too.
A filter per connection, which the report suggested, misses a copy on another connection. A record of each refusal is impossible when the log is what is unavailable.

A restarted relay has forgotten the calls too, and passed a copy on as a new call of its own. It now refuses a submission whose first attempt is not after the first heartbeat that it forwarded,
and the sender repeats that directly. The refusal counts as no answer, since it could reach a sender whose original was passed on. The relay's boot ID in each submission would be exact, but needs cluster version 5.

**Cost.** One insertion into a sorted set of 128 IDs for each submission, on the leader. A call that 128 later ones have overtaken is repeated.
Between the start of a relay and the next log entry, its members repeat their first attempts, and get 504 in place of 503 if the leader refuses them.

**Test.** `DuplicateCallTest`, `RelayFailureTest.aRestartedRelayPassesOnNoCopyOfAnEarlierSubmission`, and the scenario.

## While releases are mixed

This was a known issue (`duplicate_call_in_upgrade`). A leader or relay of 0.4.0 has no filter, and the call IDs of a sender of 0.4.0 do not identify its process, since each counts from 1.

| Receiver | Fix |
|---|---|
| Upgraded | It keeps a hash of the sender, ID and payload of each such call, so a restarted sender's calls are new. It forgets none. After 32,768 of them it records no more, and answers `TIMEOUT` in place of a temporary refusal |
| 0.4.0 | The sender knows that from the connection's preamble, and treats `UNAVAILABLE` and `WRONG_NODE` as an unknown outcome. Under TLS, which delivers nothing twice, it does not |

| Not chosen | Why |
|---|---|
| A window of the old call IDs | It would drop the calls of a restarted sender |
| A filter by connection, or one that forgets | A copy on another connection passes, or a late one |
| Forgetting the calls that succeeded | If that response is lost, the refusal of a copy could take its place |

**Cost.** Under a leader of 0.4.0, a refused write through an upgraded node gets 504 after 10 s in place of 503 after 0.3 s. Once an upgraded leader has had 32,768 writes from nodes of 0.4.0, those repeat a refused write until its deadline, and then answer 504. The hashes take up to 2 MiB.
An independent tester of clocks (a model) reached that limit in 16 s, and noted that the deadline is 10 minutes by default, and that TLS would need no hashes. The manual now gives the duration; the receiver still does not exempt TLS.
A copy between two nodes of 0.4.0 remains the bug of that release, as does its leader's second evaluation of an administrative change.

**Tests.** `test_duplicate_call_in_upgrade`, the former expected failure, passes unchanged. It imitates an old sender by changing its call IDs; variants with the real release on either side were run once.
In `DuplicateCallTest`, `aCopyOfARefusedCallOfThePreviousReleaseDoesNotReachTheHandler` and `aTemporaryRefusalByThePreviousReleaseIsNotFinal` failed without the fix, as did `ResubmissionTest.aLastingUncertainRefusalEndsTheRequestBeforeItsDeadline`. `theCallsOfARestartedSenderAreNew` had repeated a call with its payload, which is a copy; the restarted sender now has another payload.
