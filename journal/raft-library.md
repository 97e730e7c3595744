# The Raft implementation

## Problem

The design chose MicroRaft 0.9, because it takes an injected transport, store and clock and was the
fastest library in the earlier comparison (593,000 proposals/s, with a deferred `flush()` that is
outside its contract). The log must also catch up a rolled-back voter, commit only on majorities,
bound its memory in bytes, and never block its event loop on a sync.

## What MicroRaft does

The first guess was that an adapter could supply all of that: gate outgoing messages until an
asynchronous sync, put handles instead of payloads in its heap log, and scale its clock. Reading the
source raised four doubts. Each was reproduced with unmodified MicroRaft 0.9, default settings, a
single-threaded executor and a virtual clock, without message loss:

| Set-up | Result | Cause |
|---|---|---|
| 3 voters commit 101 entries; a follower restarts with an empty log | After 600 s it has applied 0 | `AppendEntriesFailureResponseHandler` never moves `nextIndex` below `matchIndex`, and nothing lowers `matchIndex`. The leader also keeps counting the lost entries |
| 2 of 3 voters run: term 1 with 5 entries, and term 4 with 3 entries | No leader after 600 s | The first is refused a pre-vote for its term, the second for its log, and a refusal does not carry the term forward |
| 4 voters, as during a change between 3 and 5; 2 of them run | The proposal commits | `logReplicationQuorumSize` is one less than a majority for even sizes. That is sound Raft, but it leaves two copies where the promise says a majority |
| A follower is 4,000 entries behind a new leader | 4,000 rejected appends | `nextIndex` falls by one per round trip |

From the source only: the leader counts itself as soon as `flush()` returns, so the sync has to block
the loop; the heap log is bounded in entries, not bytes; and handlers log and swallow exceptions,
so a violated invariant would not halt the node.

The first and third have no remedy through the public API. An adapter would have had to reach into
`io.microraft.impl`, and would still have supplied the store, the codecs, check-quorum, snapshot
transfer and the rollback rule itself. It was not built, so there is no side-by-side measurement.

## Decision

The `log` module has its own Raft core.

- A Raft index is a position and the Raft log is the retained log, so a payload is written once. The
  snapshot is the ID, hash and voters of the last released entry.
- Segments are append-only: a record supersedes earlier entries at its positions. Truncating a file
  in the middle of a batch and rewriting the kept part could lose acknowledged entries in a crash.
- Messages are one-way, with one cumulative acknowledgement per sync.
- Timeouts count 50 ms ticks, not elapsed time, so a starved follower first reads its queue.
- Learners are not recorded in the log. The leader replicates to the target voters, and promotes one
  when it has caught up.
- Concurrent writers share rounds of appends ([commit throughput](commit-throughput.md)). A single
  client never waits, and under load the next append announces the previous commit.

## The rollback rule

A restarted voter cannot tell whether its disk is old. Options:

| Option | Verdict |
|---|---|
| Wait for all other voters | Safe, but a restart with one voter down never recovers |
| Wait for a majority that includes itself | Misses the one voter that shares the forgotten entry |
| Every voter persists what every other one acknowledged | An extra write per acknowledgement, and only the leader sees them |
| Wait 2 s for all, then accept a majority (chosen) | Exact when all voters answer. A rollback together with an unreachable voter is two failures |

The voter then takes the highest reported term as already voted in. It persists the highest reported
commit position as a floor for its votes, which costs no availability, because a majority holds that
entry. Entries that nobody knows to be committed are a floor only while their holder keeps answering;
as a permanent floor they would block elections after that holder's death.

## Bugs that the log's own fault test found

- A candidate kept the follower state of its old term, and then halted on "a second leader" (10 of
  the first 60 seeds failed).
- With 1 s syncs no election finished: each candidate granted the other's pre-vote while its own vote
  was being synced. Pre-votes are now refused during an election, and elections back off.
- A voter that received its own uncommitted removal had the longest log, would not stand, and blocked
  the rollback guard of all others. It now gets no entries until the removal is committed.

## Dropped: leadership confirmation in the log

The first version confirmed a leadership with a heartbeat round (0.36 ms for one caller, 467,000
confirmations/s for 400, on the busy development machine). Gateways now probe the terms of a majority
in parallel with the leader, which saves that round trip, so the code was removed. Commit ca499ff has
it.

## Measurements

`RaftLogBenchmark` gives the figures in [earlier-measurements.md](earlier-measurements.md#commits): with 3 voters, 0.64-0.73 ms for one client
and 156,000-219,000 entries/s for 4,096. That is below the 593,000/s measured earlier for MicroRaft,
but on another machine and set-up, so the two are not comparable; it is about eight times the aim of
20,000 commits/s, and was not tuned further.

Pacing by itself, on one 8-core virtual machine whose disk latency drifted fourfold during the series
(three alternating runs, 3 voters, 200 B entries per second):

| Clients | One round in flight | Every append sent at once |
|---|---|---|
| 1 | 1,496, 1,548, 363 | 1,571, 793, 686 |
| 32 | 34,464, 40,533, 14,890 | 44,458, 21,248, 16,800 |
| 4,096 | 343,145, 333,556, 172,031 | 288,998, 181,663, 138,167 |

The noise exceeds any difference, except perhaps at 4,096 clients. Pacing stays because it sends fewer
messages at moderate rates, which this closed loop does not measure.
