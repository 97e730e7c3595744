# Thread hand-offs on the commit and snapshot paths

## Problem

The first working cluster took 7 ms for a commit and 1 to 2 ms for a snapshot, with three nodes in
one process and no HTTP. The guess was that two fsyncs (0.25 ms each) would dominate. That was wrong
by an order of magnitude.

A C program showed why, on the 32-vCPU Firecracker guest used for development:

| Operation | Time | CPU |
|---|---|---|
| Pipe round trip between two cores | 140-180 us | 41-52 us per side |
| The same on one core | 7.7 us | 4.7 us |
| Append and `fdatasync` | 500-525 us | 170-185 us |
| Overwrite and `fdatasync` | 150-230 us | 60-80 us |

Waking an idle virtual CPU costs 70 to 90 us. A commit with new terms crossed threads about 40
times, and a snapshot about 10 times.

## Changes

| Change | Effect |
|---|---|
| The gateway probes the leader and other voters in parallel, in place of the leader confirming with a quorum | One round trip, not two, and no second level of batching |
| A voter counts its fsync of the log as the replica's durability, and syncs its write-ahead log every 100 ms | One fsync on the path, not two, in clusters of up to five nodes |
| Log delivery runs on the caller's thread, not on its own loop | Two hand-offs less per batch |
| Frames are written to the socket by the sending thread, and the control loop is the network thread of its own connections | See [transport.md](transport.md) |

The first three changes and the direct socket writes were measured together, not singly, in one run
each on a busy machine (median, one client, 25 triples):

| | Before | After |
|---|---|---|
| Snapshot on the leader; on a follower | 820 us; 1,958 us | 223 us; 307 us |
| Commit | 7.3 ms | 2.5 ms |
| Commit with 5 new terms | 6.9 ms | 3.8 ms |

The "before" column is inflated by JIT warm-up, which is why its two commit rows are in the wrong
order. A second run of the "after" build gave 173 us, 220 us, 1.3 ms and 2.8 ms.

## Why the parallel probe is safe

Suppose that a leader of a later term acknowledged a commit before the query arrived. Then a majority
of that leader's voters had its term before any probe was sent. Voter sets change one member at a
time, so that majority overlaps any majority of the probed leader's latest voters, and the query
cannot collect a majority with terms no greater than the probed leader's. A voter that may have been
rolled back reports an infinite term until it has been cleared.

## Not done

Executing the query at the local position while the probe is in flight would hide the shorter of the
two. An interactive query runs for less time than the round trip takes, and a wrong guess would run it
twice, so it was not built then. It [was later](speculative-queries.md).
