# Delivering each round while the log replicates it

## Problem

At full size a commit took about 50 ms against a limit of 10: terms 8, to the leader and back 9, the log 10, and delivery 24 to 30. The log and the delivery ran one after the other.
[An earlier attempt](commit-hops.md#early-delivery-cannot-keep-the-witness-poll) to overlap them stopped at the witness poll: a replica's copy no longer shows that the entry was committed, so it cannot expose a voter that has lost the entry.

The poll needs only a position and a hash, though. Any node outside the log can fsync those during the delivery.

## Design

| Part | Rule |
|---|---|
| Voter | Streams the entries of a round to the relays as the round starts, with the committed position. An empty entry ends them, so all are of one leadership |
| Relay | Passes on commits, terms and aborts at once. Any other record may change ranges or open a gap, and waits for its commit, as do all after it |
| Stream | Its cursor has two positions, received and committed. A new request always names the last committed entry, so no state outlives a stream, and a hash that differs among uncommitted entries is no divergence |
| Replica | Writes a tentative record, and with the same fsync an ordinary delivery for what has been committed since. The tentative record stays, also through checkpoints, until the node has applied its position or a later leadership |
| Commit marker | A relay's own replica fsyncs its applied position for each round, although it has no entry in it |
| Leader | Counts a tentative position of its own leadership up to the markers of two nodes outside the log, in different zones |
| `recover` | A history of replicas continues with the tentative entries that all ranges have, up to the first later leadership that a survivor knows. They are `Unconfirmed` |

Two choices kept it small. **Each entry is written twice**, so the replay, the checkpoints and the copies know only committed deliveries; that costs a replica about 170 kB/s in the working day.
And **the marker is the applied position**, which the report (`resumePosition`), the witness poll and the lineage already handle. A separate marker file would have needed its own rules for former relays and forked histories.
Any replica's applied position counts too, so without two relays a commit waits as before.

## Figures

`CommitPathBenchmark` with `costly-packets`, 26 triples and 12 new terms per commit, 2,000 commits/s and 4,000 snapshots/s. One second of one seed, without the client's 3 ms; repeats differ by 1 to 2 ms with stalls.

| p50; p99 in ms | Before | Tentative delivery |
|---|---|---|
| 48 nodes | 25.5; 31 | 21.0; 26 |
| With `stalls:28` | 40.5; 75 | 36.4; 70 |
| And a zone down | 66.2; 127 | 53.8; 89 |
| 201 nodes | 31.9; 55 | 27.5; 51 |
| With `stalls:28` | 51.2; 86 | 47.2; 81 |

Packets per commit are unchanged: a commit notice travels with the next round, and a marker with the group's reports.

It also replaces the [direct delivery](commit-hops.md#direct-delivery) of 17 to 32 nodes, which was deleted:

| 24 nodes: p50; p99 in ms | Direct | Tentative, through relays |
|---|---|---|
| 300 commits/s | 20.6; 25 | 18.7; 24 |
| 2,000 commits/s | 25.2; 31 | 20.6; 25 |
| With `stalls:28` | 35.5; 78 | 33.4; 65 |
| Packets/s at the leader, 2,000 commits/s | 13,700 | 8,700 |

### A first comparison on separate machines

One run of each build on the same 48 machines, with 1 billion triples, mixed traffic and random nodes. The new build also had [the filter of terms](term-filter.md), which was completed during the run, and [the changes for the peak](leader-peak.md).

| | 0.5.0 | New |
|---|---|---|
| Commits: p50; p99 in ms | 25.3; 54 | 25.2; 72 |
| Lookup, in ms | 3.7 | 2.7 |
| Replication | 5.3 | 5.3 |
| Delivery after the log's commit | 9.4 | 10.8 |
| Calls for terms per commit | 6.2 | 3.4 |
| Peak commits/s | 11,100 | 16,100 |

The simulation predicted 4 to 5 ms less. That build's filter took a core of the leader, and the two runs were minutes apart on shared hosts, so they could not show the gain of one change.

### A paired measurement

A throwaway build changed its mode every 500 ms by the wall clock, and the leader sorted the commits by mode. So all variants had the same seconds on a machine with a load average near 100.
21 processes, 3 ms of added round trip, 600 commits/s and rounds of 4.2 ms. Each row is the range of seven intervals with 740 commits per mode.

| From admission to acknowledgement | p50, ms |
|---|---|
| Tentative delivery | 15.8 to 17.4 |
| **Only committed entries** | **20.0 to 22.7** |
| No wait for the markers, as a bound | 15.2 to 16.9 |
| No wait for the snapshot delegates, as a bound | 15.8 to 17.3 |
| Relays hold a report for at most a tenth of a round | 16.0 to 18.2 |
| Rounds of 2.5 ms | 14.7 to 17.1 |

**The gain is 4 to 5 ms, as predicted, so the design stays.** The suspected markers cost at most 0.5 ms. On 48 machines with 10 billion triples, delivery now takes 4.6 ms after the log's commit:
the copies 4.5, the markers 4.2 and the delegates 1.8, all at once. Shorter rounds would gain 0.8 ms for a quarter more messages, and the leader has no time for those [during a load](commits-beside-loads.md).

## Checks

`DurableAcknowledgements` now reads tentative entries from the synced bytes, and requires the two markers whenever a majority depends on them. `TentativeDeliveryTest` checks every acknowledgement in that way.

| Planted fault | Found by |
|---|---|
| The tentative record is not written | The checker, under lost and repeated messages; the recovery from tentative entries |
| A checkpoint drops the tentative entries | `aCheckpointKeepsTentativeEntries` |
| The leader counts the report of an earlier leadership | The checker, after a leader that was cut off from its followers |
| The leader ignores the markers | The checker, with a slow log; a voter that loses the last entry in a power loss |
| `recover` keeps entries that a later leadership has replaced | `aRecoveryOmitsTentativeEntriesThatALaterLeadershipHasReplaced` |
