# A key commits at most once

## Problem

Keys expire, so the cluster must decide for each attempt whether its key was still used when the attempt arrived. Three fixes
([27](bugs/27-slow-retry-commits-twice.md), [28](bugs/28-key-forgotten-with-log.md), [a paused node](bugs/new-paused-node-commits-key-twice.md))
each closed one way to get that wrong. The last guessed the age of a request from three durations: a gap of 3 s between heartbeats, a pause of 30 s, and 10 s to
read the sockets. `UncertainOutcomeTest` still showed a used key counted as unused, and the guess refused all new keys for 10 s after a long pause.

The rule had no owner either. The leader and `recover` each interpreted the log's key records, and the leader's index also changed with its clock. One position
meant both "expired" and "released from the log". Keys lived for `retention`, so at 24h, 2,000 keyed commits/s filled the table in 24 minutes.

## Options

These were compared by argument, not built.

| Option | Verdict |
|---|---|
| Wider margins, or better pause detection | A pause can fall between any check and its use |
| The client sends the time of its first attempt | Changes the interface, and trusts a clock |
| Keys never expire | 1.4 GB of hashes a day at 2,000 commits/s |
| Each node holds back expiry, like a snapshot pin | A dead node must eventually lose its hold, and cannot be told from a paused one |
| Take the position when a connection is accepted, or when its last response is written | The request may already be in the accept queue, or pipelined |
| Wait for one turn of every event loop | A turn handles a bounded number of sockets and bytes, and an interrupted `select` handles none |
| Read the position, then ask the kernel whether the socket is empty | Chosen: the proof is the order of two steps, with no duration in it |

## Design

**The attempt.** Heartbeats carry the position through which keys have expired. `ArrivalPosition` reads it, and keeps it only if `poll` then finds the socket empty.
Whatever is read later arrived after that position had expired. The listening socket tries this every 50 ms, and a connection inherits its value. A connection tries it
at the end of each response, unless a further request is decoded or a read is in progress. It keeps that value while idle, so the value also precedes a request that TCP
retransmits to a resumed virtual machine. Before the first heartbeat the position is the watermark on the node's disk. `KeyWatches` then moves the position forward
by lookups, and `CommitAttempt` submits it, for small commits and loads alike.

**The table.** `OutcomeTable` is a function of the log. It answers "absent" only if it has every key after the attempt's position. Its invariant is that the retained
log names every key after the last `ExpireKeys`; before a release it creates the records that keep this true. `recover` replays a survivor's log into the same class.

**The clock.** `KeyExpiry` converts `key-lifetime` to a position. It appends `ExpireKeys` a quarter of a lifetime later, so that even a restarted leader can answer for
a position of 150 s ago. That covers an idle connection (`idle-timeout` is 2 minutes), an election and a short partition. The grace period affects only how often
a new key gets 504. A leader that has not restarted answers for its last 3.1 million keys.

## Wrong guesses

- Equal counts of requests and responses seemed to show that a connection holds no request. But the event loop answers a 404 while the decoder still has the next request of the same read.
- Repeated keys used to enter the table again at the position of their repetition. With a grace period every key is repeated once, which would have halved the capacity. A table now takes only the keys whose outcomes it never saw.
- `ExpireKeys` is part of the state, so it must be repeated before a release like the keys.

## Costs and limits

- One `poll` per response, at most once per heartbeat and connection. An attempt searches the table once instead of twice.
- The log repeats each key once, in 8 bytes.
- A new key gets one 504 if its position is older than the grace period and the leader has since restarted or displaced those keys. Close to the limit of keys, displacement shortens the grace period.
- A request that has not reached the machine, and has no established connection, cannot be dated.
- `key-lifetime` cannot exceed `retention`, which is why a watermark proves expiry.

## Tests

`OutcomeTableTest` checks random appends, releases, expiries and restarts for both errors: a denied outcome and a refused new key. `ArrivalPositionTest` blocks an event loop with a request
in the accept queue or the receive buffer. `UncertainOutcomeTest` pauses nodes and restarts leaders. The simulation sends some keyed commits to two nodes, of which one reads its copy up to 15 s later.

| Planted fault | Found by |
|---|---|
| A request takes the position of the time at which it is read | 18 of 30 seeds, as a double commit |
| A restarted voter answers "absent" for positions that the log has forgotten | 2 of 30 seeds, likewise |
| No `poll`, and a connection advances during a read | 3 of the 7 cases of `ArrivalPositionTest` |

Three real nodes had `retention = 5s`. A follower was stopped for over 14 s with 100 keyed requests, half on open connections and half in its accept queue; 50 of the keys
committed elsewhere meanwhile. None committed twice in four rounds. The 50 new keys committed in the two rounds without a restart, and got 504 in the two in which both other
nodes restarted. All 120 requests that were sent once the node was ready committed.

## Speed

Three nodes and the driver shared 11 cores of an overloaded machine, at 2,000 commits/s with `retention = 8s`: 12 s of warm-up, then 15 s. The builds alternated.
The noise exceeds any difference.

| Build | p50 in ms | p99 in ms | CPU seconds of the nodes |
|---|---|---|---|
| Before | 94.2, 12.5, 13.8 | 3,097, 631, 69 | 99, 109, 112 |
| After | 11.8, 9.3, 15.7 | 105, 153, 227 | 112, 106, 107 |
