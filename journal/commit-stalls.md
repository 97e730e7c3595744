# Commits on machines that stall

## Problem

Commits alone took a median of 23.8 ms on 24 machines and 50.7 on 201, where a bare round trip took 2.9. In the working day they took 50 and 60 ms.
On 36 busier machines only 1,629 of 2,000 per second got through.

**That rate was no limit of the store.** Each of the 150 clients sends one commit at a time, so 1,629 per second are a mean of 92 ms. The nodes measured 16.5 for terms and 61.9 for the submission; the client's round trip
and the conditions explain the rest. A gateway had four clients, and its window admits at least 16. A backlog therefore grows exactly when the mean exceeds 75 ms, and only lower latency prevents it.

The latency is a sum of maxima. A commit waits for the slowest of 5 to 8 lookups, and for a majority in each of about 30 ranges, so for nearly all relays.
Of the 201 machines, those whose hosts withheld CPU time were slow for tens of seconds at a time:

| Stolen cores, of 4 | Under 0.1 | To 0.25 | To 0.5 | To 1 | More |
|---|---|---|---|---|---|
| Machines | 123 | 37 | 24 | 11 | 6, with two of the 13 relays |
| Two bare rounds of the median one: p50; p99 in ms | 5.6; 18 | 6.4; 22 | 7.3; 26 | 8.5; 29 | 13.0; 48 |

The leader's control thread was two thirds busy: 40% of that in sockets and TLS, 20% in admission, and 7% in acknowledgements.

## Method

[`CommitPathBenchmark`](commit-tails.md#method) got two settings, which were fitted to those runs. They are no independent confirmation, and **none of the changes below has run on real machines.**
Each figure is 1 to 3 s of one seed, beside 4,000 snapshots/s, and without the client's round trip. Repeats differ by about 1 ms in p50.

| Mean in ms | Terms | Replication | Delivery | Whole submission |
|---|---|---|---|---|
| 24 machines, working day | 9.1 | 7.1 | 22.5 | 35.0 |
| **Stalls:** `48 stalls:28` | 8.8 | 7.5 | 20.0 | 33.7 |
| 201 machines, commits alone | 4.0 | 11.4 | 20.1 | 38.4 |
| **Slow relays:** `201 costly-packets slow-members slow-relays` | 3.8 | 9.4 | 23.8 | 38.5 |

## Each change by itself

| Change | Setting | p50; p99 before | After | Price |
|---|---|---|---|---|
| A lookup asks two replicas at once | Stalls, 201 nodes | 45.5; 84 | 39.8; 71 | Up to 250 calls/s per node, and only while reads have a long tail |
| | Stalls, 48 nodes | 41.9; 81 | 39.5; 75 | |
| Three dedicated relays, not six with ranges | Stalls, 48 nodes | 39.5; 75 | 35.0; 64 | 42 storage nodes in place of 45. No gain without stalls |
| 9 of the 13 dedicated nodes relay, and the most contended are spare | Slow relays | 41.6; 58 | 32.8; 45 | A relay has 8,000 packets/s in place of 6,100 |
| | The same without `slow-relays` | 33.3; 48 | 32.4; 47 | |
| Relays read from the followers while commits are relayed | 201 nodes, `costly-packets`, 10,000 commits/s, few snapshots | 45.6; 70 | 40.2; 54 | A paused follower delays its relays for 120 ms |
| Three slow snapshot requests use up a node's share, not one | Stalls, 201 nodes; latency of snapshots | 7.1; 35 | 5.8; 33 | None at 100 us per packet and 8,000/s: 19.3 before, 16.6 after |

An [earlier attempt](stand-in-runs.md#201-machines-first-run) replaced contended relays by nodes with ranges. A spare has no other work, and during the exchange no commit took over 55 ms.
Rounds now also last 300 us per member of a relay. Rounds of 4.5 ms were 1 ms faster, but the real relays' cost per packet would make their threads as busy as the leader's.

Not measured: dedicated nodes no longer index each commit for their own empty replica, which was 3% of the leader's control thread and preceded each delivery. A new relay gets at most 1 MiB of history, not
256 entries of any size. The stalled load on 201 machines logged 62 assignments of relays beside 18 MB of terms in its log, which would explain most of its 1.7 GB of surplus deliveries.

## Conditions need no current snapshot

A conditional update took 5 ms longer than the others on 24 machines, and 13.6 in the working day. It requested a snapshot, waited for its node to apply that, and then read. But the leader validates
its reads at the commit, even if the condition is false. So the first evaluation now reads at the node's applied position.

That position can lack acknowledged commits. Such an evaluation must therefore not end in 409, and must not be [reordered](serializable-updates.md#starvation). After a conflict the update starts over as before,
without a reservation. The random simulation checks both rules, and had 21 outdated evaluations in 30 seeds. `ContendedUpdateTest` fails if either rule is removed.
On 48 nodes in one overloaded JVM, about 6,900 conditional updates of `bench` caused 4 calls that validate reads, and the whole run 270 probes in place of three per update. Its times say nothing.
Updates with variables in their changes still take a snapshot, because some of their errors depend on the data.

## Tried and not kept

| Option | Result |
|---|---|
| The leader of 48 nodes delivers directly | With `stalls:15`, 33.0 ms in place of 30.8, at 19,300 packets/s. Its usual pace made rounds so long that commits were relayed |
| Members of 48 nodes report straight to the leader | Stalls: 39.5 to 35.2 ms, at no cost in storage. But the leader had 14,400 packets/s in place of 9,800, more than the real one that was two thirds busy |
| Relays forward late reports sooner, or wait for seven eighths of their members | Within 1 ms either way |
| A round does not wait for the previous one's commit | 48 nodes: 0.8 ms less, for 42% more packets at the leader |
| Relays always read from the followers | 29.6 ms in place of 28.5, and 28.3 with immediate commit notices |
| Six relays for 201 nodes | No faster, with 13,400 packets/s each |
| The range map's keys in one array | 4.7 us in place of 5.7 for the keys of a commit, with cold caches: 1% of the leader's thread |

## Tentative copies are no safe form of early delivery

Replicas could sync an entry while Raft replicates it, and count that copy only once the entry is committed. The question is who must know that it is.

| Acknowledge when | Saves | Verdict |
|---|---|---|
| The leader knows | Two hops and an fsync | The disks then look as in [the counterexample](commit-hops.md#early-delivery-cannot-keep-the-witness-poll), so the last commits lose their protection against a voter's rollback |
| The replicas know in memory, and have said so | One fsync, about 1 ms | It doubles their messages, and a power loss of all machines gives the same disks |
| The replicas know on disk | Nothing | Today's protocol |

With relays a client's commit thus keeps twelve hops. At 1.45 ms each, with 2.4 ms of fsyncs and half a round, that is 23 ms before any CPU time or stall. A median of 25 ms on 201 such machines is out of reach.
The followers could still acknowledge to the relays, which saves one hop for a second implementation of Raft's commit rule.

## Independent fault tests of packed commits and rarer heartbeats

A model that had not written [those changes](leader-load.md#each-change-by-itself) tested c262dad3, and found no fault.

| Test | Result |
|---|---|
| 14 simulated nodes with relays lose power together three times, amid about 300 splits and 150 moves; 12 seeds | All checkers pass |
| `verify` on 10 processes with relays and 4 MiB ranges: 240 s of kills, pauses and one-way partitions | No violation in 3,430 commits and 9,063 reads |
| `RelayFailureTest`: a relay crashes, pauses, or loses one direction of its links to the leader or to its members, while a member has been silent for 1.4 s; three seeds each | 1.4 s later every member follows the leader and none is suspected. No snapshot is stale |
| A rollback of the upgrade, by reading | 0.3.0 decodes packed commits too, and cannot be returned to. Nothing reads the omitted ID of a delivered commit |

The third test fails without direct heartbeats. It passes without those of each second, probably because a member that bypasses its relay also reports directly.
