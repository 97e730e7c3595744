# The hops of a commit

## Problem

A commit had ten hops: two for its terms, one to the leader, two for Raft, four for the delivery, and one back. 24 machines took a median of 23.8 ms for commits alone:
3.8 for terms, 3.9 for replication and 8.0 for delivery. The simulation gave 22.7, but 24 local processes with `--added-round-trip 3ms` took 36.

## Where the local processes lose time

The real machines agree with the simulation, so most of that gap belongs to the setting. The added delay is a timer of the selector, which counts whole milliseconds and rounds up, so by the code each
hop takes at least 2 ms and not 1.5. All nodes also share one disk and compile at once. The delay was left as it is, so that versions stay comparable.

24 nodes in one warm JVM on a saturated machine, 1,000 commits/s with relays and 120 rounds/s:

| Threads | CPU per commit, ms | Wake-ups per commit | Largest parts |
|---|---|---|---|
| `control` | 1.2 | 14 | System calls 31%; filtering 8%; admission 6% |
| `interactive` | 1.0 | 18 | System calls 44%, for 4.2 term lookups |
| `apply` | 0.7 | 8 | Applying 48%; the report 22% |
| Requests and HTTP | 0.8 | 4 | Sending the lookups, 44% of the former |
| `wal-sync`, `log-sync` | 0.7 | 14 | The fsyncs |

No method of ours stands out. The costs are per message and per round, so only fewer of those help.

## Direct delivery

A dedicated leader has the packets to serve about 30 nodes itself. Up to 32 nodes it now does, with rounds of 180 us per node. The relays remain for snapshots and
heartbeats, and take the log over while commits are relayed. Dedicated voters also no longer report each round, which was 1,400 of the leader's 12,000 messages/s.

| 24 simulated nodes, 2,000 commits/s: p50; p99 in ms | Through 3 relays | Direct |
|---|---|---|
| Idle storage nodes | 22.9; 28 | 21.1; 26 |
| Their hops and fsyncs take twice as long | 37.1; 45 | 31.6; 41 |
| Packets/s at the leader; at a relay | 9,100; 6,200 | 15,300; 3,400 |

A relay at first stopped as soon as the leader took the log back, and its members waited 64 ms on their open streams. It now serves for 400 ms more, and the longest commit takes 30.

Larger clusters get [dedicated relays](dedicated-relays.md) instead. Those of 33 to 149 nodes had neither, until [that limit fell to 42](commit-stalls.md).

## Early delivery cannot keep the witness poll

[Delivering entries while Raft replicates them](commit-tails.md#delivering-entries-while-the-log-replicates-them) would save 4 to 5 ms. A replica's fsync then no longer follows from the followers' fsyncs.
Take voters A, B and C, with C behind, and two runs that end in a power loss of all machines, after which the leader A never returns:

1. A and B sync entry e, the replicas sync it tentatively, and it is acknowledged. B's disk drops that write.
2. The replicas sync e tentatively, and B has not received it.

All remaining disks are equal in both runs. In run 2 nothing was lost and a majority of the voters runs, so they must serve. Then they serve in run 1, where today the [witness poll](witness-poll.md) stops them.
They could serve rightly in both only by adopting e. For that, whichever replica answers must hold all of e and its predecessors: the unfiltered log on every node, 250 MB/s on 200 nodes at 2,000 commits/s.
So an acknowledgement needs a replica's fsync that causally follows a majority's. With relays, that is at least seven hops and the lookup.

## Other options

None was built.

| Option | Estimate | Why not |
|---|---|---|
| A filter of all terms on the leader, in place of the lookup | 2 hops | It proves only absence. Most commits of the working day retract statements, and need the IDs of old terms |
| Replicas answer the lookup to the leader | 1 hop | 8,000 more packets/s there |
| Followers acknowledge to the relays too | 1 hop | 52 more packets per round, and a second implementation of Raft's commit rule, with its incarnations and joint voters |
| Relays report to the gateways | 1 hop | 13 messages per commit, which fails at 10,000 commits/s |
| The run file's directory is synced during the delivery | 0.4 ms | The acknowledgement would need a second confirmation from the followers |

## A second trip for an unknown template

With small caches, 1.6% of the commits sent their terms through the log first, which is enough to set the p99. One IRI whose template was not cached made the gateway intern all terms.
It now resolves only that IRI, by a lookup.

## Conditional updates

An update whose changes are spelled out, but which has a condition, took a snapshot, read, and only then looked up its terms. That lookup now starts first. It mints nothing, so a false condition leaves no trace.
This saves a quarter of the working day's commits, and the slowest ones, a round of 4 to 9 ms. The latency was not measured.
