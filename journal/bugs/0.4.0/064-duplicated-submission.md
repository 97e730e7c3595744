# Bug 64: A duplicate of a refused submission committed

**Found by** an independent tester of the protocols between nodes (a model).

**How it showed.** A proxy repeated one frame of an update that had got 503, and it committed. TCP alone does not repeat bytes.

**Cause.** The refusals of `WriteGuard` are temporary and leave no record, so a refusal is final only if each call arrives at most once. The simulation duplicated only one-way messages.

**Fix.** `DuplicateCallFilter` lets each call of a submission or a change reach its handler once, on any connection. Each process now counts its call IDs from a random number, so the format is unchanged.
A restarted leader has forgotten the calls, but has a later term, in which it refuses them. The simulation duplicates calls too.
A filter per connection, which the report suggested, misses a copy on another connection. A record of each refusal is impossible when the log is what is unavailable.

A restarted relay has forgotten the calls too, and passed a copy on as a new call of its own. It now refuses a submission whose first attempt is not after the first heartbeat that it forwarded,
and the sender repeats that directly. The refusal counts as no answer, since it could reach a sender whose original was passed on. The relay's boot ID in each submission would be exact, but needs cluster version 5.

**Open while releases are mixed** (`duplicate_call_in_upgrade`). A leader or relay of 0.4.0 has no filter, and the call IDs of a sender of 0.4.0 do not identify its process. This ends with the last node's upgrade, and needs no finalization:
the scenario fails with a leader of 0.4.0 and an upgraded sender, and passes on upgraded nodes of cluster version 4. The expected failure imitates an old sender by changing its call IDs.

| Option, none of them built | Obstacle |
|---|---|
| Filter the old call IDs too | Each process counts from 1, so the calls of a restarted sender would be dropped |
| Filter them by connection, or by ID and payload | A copy on another connection passes, or one that the filter has forgotten. Neither helps under a leader of 0.4.0 |
| Treat each refusal between releases as no answer | Every 503 of a mixed cluster becomes a 504 at the request's deadline, against a fault that TCP does not have and that TLS rules out |

**Cost.** One insertion into a sorted set of 128 IDs for each submission, on the leader. A call that 128 later ones have overtaken is repeated.
Between the start of a relay and the next log entry, its members repeat their first attempts, and get 504 in place of 503 if the leader refuses them.

**Test.** `DuplicateCallTest`, `RelayFailureTest.aRestartedRelayPassesOnNoCopyOfAnEarlierSubmission`, and the scenario.
