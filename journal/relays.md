# Relays

## Problem

Every node fetched the log from a voter and reported each batch to the leader. To bound that, each
node started one fetch and one snapshot request per 60 us times the node count: 12 ms at 201 nodes,
paid by every query and twice by most commits. The leader still received 17,000 reports/s, its control
thread ran at 62%, and 1,470 of 2,000 commits/s got through. Only a second tier removes the product of
nodes and batches from one machine.

All figures are single runs on 4-core virtual machines whose tunnels have an idle round trip of 2.2 to
3 ms and cost about as much CPU as the node itself. The hosts take up to 1.5 cores of some machines at
times, so differences of 20% between runs mean nothing.

## How many, and who chooses

| Option | Verdict |
|---|---|
| One relay per 32 nodes, as in the design | A relay would handle 32 nodes x 3 messages x 330 batches/s = 32,000 messages/s, about what saturates these machines. Not built |
| The square root of the node count (chosen) | Both tiers have the same fan-out: 6 relays for 48 nodes, 15 for 201, 21 for 500 |
| Each node computes its relay from the cluster state | Every node would colour the graph of shared ranges after each range change, and liveness is not in that state. Not built |
| The leader chooses, and heartbeats carry the choice (chosen) | No stored format, and it already knows who is silent |

The first assignment was stateless. With 100 processes on an overloaded machine it changed relays
several times a second, each time for most nodes, and a change costs two TLS handshakes on the control
thread. Relays and groups are now kept unless a relay is suspected or two voters of a range meet.

At first relays read from the followers, because the leader had twice the packet rate of any other node.
They now [read from the leader](#one-pace-from-the-leader).

## Requests or streams

The first version kept one held request per batch on both tiers. An entry then waits for the next
request at each tier, and a commit that needs a majority in 16 replica groups sees nearly the worst
phase of that cycle.

| Option | Verdict |
|---|---|
| Two requests in flight | Three messages per batch at twice the batch rate. Not built |
| A subscription with credits | Needs its own failure detection and flow control. Not built |
| A request that the server repeats by itself for 250 ms or 1 MiB, pushing each batch (chosen) | Two messages per batch. The timeouts, the hash check and the backpressure are those of a request; a subscriber that misses a part starts over |

| 48 machines, a commit of known terms, median in ms | Requests (ed0c31f) | Streams (e80974c) |
|---|---|---|
| Idle, or beside 300 commits/s for streams | 19 to 21 | 18 to 21 |
| Beside 4,000 queries/s and 1,500 commits/s | 37 to 41 | 23 to 32 |

Each cell spans the medians seen from three or four nodes. The second build also raised the priority of protocol threads
and delayed the second snapshot probe, so the gain is not that of streams alone.

## One pace, from the leader

On 48 machines a commit took 31 ms on an idle cluster, and a member sent 14,000 TCP segments per second. An
entry passed three timers: Raft's round, the stream to the relay, and the relay's reports. Each added its own
wait, and none was in step with the others.

All figures are from `CommitTraffic`: 48 simulated nodes, 2,000 commits/s, 1.1 to 1.8 ms one way, fsyncs of 0.5 to
1.5 ms, no CPU time, one seed. Latency excludes the client's round trip and includes a lookup of 5 messages.

| Variant | p50, ms | p99, ms | Messages per commit | Messages/s at the leader |
|---|---|---|---|---|
| Before | 20.6 | 24.6 | 33.3 | 16,800 |
| Relays read from the leader; the timers stay | 19.1 | 23.1 | 34.8 | 19,700 |
| Rounds of 3.2 ms are the only timer; relays read from followers | 22.5 | 26.9 | 23.2 | 12,200 |
| Both (chosen) | 19.1 | 23.3 | 23.5 | 14,100 |
| Both, with rounds of 2 ms | 18.5 | 22.6 | 33.7 | 19,800 |
| Both, with a message of its own for each commit position | 19.1 | 23.4 | 24.0 | 15,100 |
| Both, and a relay waits a quarter of a round for late reports, not half | 19.1 | 23.4 | 24.3 | 15,300 |
| The four followers are the relays, with rounds of 3.2 ms | 19.2 | 23.2 | 23.9 | 11,000 |

Followers as relays spare the leader another fifth of its messages, at the same number of hops. They were not
kept: each would serve 11 members on the thread that answers Raft and snapshot probes, four relays do not divide
into three zones, and larger clusters need separate relays anyway. In the third row the followers
hear of a commit only with the next round, which is why it is slower than the first.

At 10,000 commits/s the chosen variant takes 19.7 ms and 10.4 messages (before: 21.2 and 12.4), and at 50
commits/s 17.5 ms (19.4). Clusters without relays now stream from the leader too: 14.9 ms in place of 16.4 on
12 nodes, with equally many messages.

Delivering entries while Raft replicates them was not built. It would save one round trip and one fsync, 4 ms.
But members could apply an entry only after a later message, so the acknowledgement would overtake that, and
queries at the new snapshot would wait instead. Today a member has applied a commit two hops and an fsync
before it is acknowledged, which absorbs most of the network's jitter.

The message counts exposed an old fault: after an election one member reopened its stream once per round trip, for
as long as commits continued. A replaced stream answered its call with entries, so the member took its newer stream
for outdated and replaced that too. A replaced stream now ends without entries.

## Commits through the relays

A direct commit costs the leader two packets, and gateways are too many to batch by themselves. The simulator now
charges each node a time per packet and 2 ns per byte. On 24 machines the leader's control thread used 0.4 cores at
2,000 commits/s, which suggests at most 50 us per packet; 100 us stands for a smaller machine. Admission and applying still
cost nothing, and no node has read copies, so these runs compare designs and do not predict a rate. One seed each.

| p50; p99 in ms; packets/s at the leader | Direct | Through the relays |
|---|---|---|
| 48 nodes, 50 us, 2,000/s | 17.6; 20.8; 12,400 | 21.2; 25.8; 10,700 |
| 4,000/s | 18.5; 23.7; 16,000 | 21.5; 26.3; 11,300 |
| 10,000/s | 45.9; 59.0; 17,300 | 22.6; 28.5; 12,300 |
| 48 nodes, 100 us, 2,000/s | 33.7; 40.9 | 25.9; 33.8 |
| 10,000/s | 844; 1,426 | 37.0; 45.6 |
| 200 nodes, 100 us, rounds of 5 ms, 2,000/s | 58; 82 | 50; 71 |
| 4,000/s direct, 10,000/s relayed | 137; 214 | 66; 108 |
| Rounds of 7.5 ms (chosen): 2,000/s direct, 10,000/s relayed | 53; 81 | 49; 82 |

The relay adds two hops and a wait, so the leader asks for it only above 32 entries per round. The first rule was 6,000 entries per second,
which never relieved a leader that was slow at 2,000 commits/s. The relay forwards each commit as a call of its own, in the packet of its reports: one call for the whole
batch would make every commit wait for the slowest range of the others. Batching at the gateways instead was not
built; for 3,000 packets/s it would hold a commit for up to 11 ms on 48 nodes, and 47 ms on 200.

## One round in flight

On 48 machines the leader's machine saturated at 20,000 to 24,000 packets/s. Raft then took longer than the interval,
so rounds overlapped, each needed a separate commit notice, and a slower leader sent no fewer packets. A round now waits for
the commit of the previous one, for up to four intervals.

| 48 simulated nodes, 2,000 direct commits/s: p50; p99; packets/s at the leader | 50 us per packet | 100 us |
|---|---|---|
| Before | 17.9; 21.0; 12,600 | 33.2; 41.8; 9,800 |
| One round in flight | 19.0; 22.6; 10,000 | 23.9; 31.6; 8,700 |
| A voter's report waits for the packet of its Raft acknowledgement | 17.7; 20.6; 11,300 | 31.1; 41.1; 9,800 |
| 3 relays in place of 6 | 17.8; 21.0; 12,200 | 31.6; 38.3; 9,900 |
| The first two (chosen) | 19.0; 22.5; 9,300 | 22.9; 29.3; 8,300 |
| All three | 19.2; 22.7; 8,100 | 22.5; 28.3; 7,900 |

With relayed commits, 10,000/s now take 24; 30 ms at 50 us and 28; 37 at 100 us. On 200 nodes at 100 us, 2,000/s take 37; 58
and 10,000/s 45; 79. A fast leader pays 1 ms. Three relays were not kept: each would send the whole log to 14 nodes with read copies,
which these runs do not have.

## Snapshots

The design sends snapshot requests through the relays. At the working day's 4,500 requests/s on 201
nodes, a relay would get 300/s and pass on about 240/s, so every query would pay a second round trip to
spare the leader a fifth of its probes. A node therefore goes to the voters directly, without waiting
for its previous request, while it stays within its share of 8,000 requests/s, and through the relay
above that.

Ideas for a snapshot with no round trip, none built:

- Read at the local applied position and confirm it meanwhile. The leader would have to know the highest
  timestamp revealed before the query began. It knows only the highest one when the probe arrives, which
  under 2,000 commits/s is nearly always higher.
- Acknowledge a commit only after every gateway knows its timestamp. A dead gateway then needs a lease,
  which makes safety depend on clocks.

The second probe went to all voters after a fixed 5 ms, which under load on this network was nearly
always. It now waits 5 ms plus twice the last latency.

## Wrong guess: the log was not why commits were slow

After streams, the workload's commits still took 75 ms on 48 machines. Probes showed 21 ms for a
commit of known terms and 50 to 55 ms for one with new terms at 2,000 commits/s, against 28 ms at 300/s.
Counters on 9 local nodes found the cause: 44% of the submissions with new terms had their predicted IDs
refused, because each refusal could append a batch that spoiled further predictions
([one-trip-commits.md](one-trip-commits.md)). The effect grows with the lag of a lookup, so 3 nodes never showed it.

## Other work that grew with the square of the cluster

| What | Change |
|---|---|
| Each scrape of `/metrics` on each node fetched the status of all nodes and ranges | It fetches a summary of constant size |
| Without a leader all nodes ask the same few peers, which answered with everybody who had asked: 280 MB in one simulated run of 500 nodes | The answer lists only voters and nodes that have moved |
| A new leader opened a connection to every node for its first heartbeat | It tries the relays first |
| A batch ended at every range change, so each cost every node a round trip | It ends only if the receiver's spans change |

## What the simulation found

Seeds now draw clusters of 10 and 13 nodes, and use relays above 6.

| Frequency | Finding |
|---|---|
| 1 of 200 | After a leader paused, all relays took it for an ordinary voter and waited 120 ms for it. A former leader is now avoided for 2 s |
| The same seed | A read whose first two replicas lagged and whose third was dead waited 3 s, and never asked the first two again |
| 1 of 400 | A lost read was not repeated for 3 s, because its node had answered a later one |

The run with 500 nodes sent no snapshot request to a relay, because no node was busy enough. Clients
now also send bursts. A planted bug, a relay that answers with the last snapshot it knows, then failed
`MonotonicSnapshots` in 7 of 40 seeds.

## A relay that restarts between two heartbeats

A gateway repeats a commit directly when its relay misses a heartbeat. In seed 7295 at b9983cb the relay lost power and was back
after 40 ms, so it missed none, and a commit waited out its attempt of 1 s. No real machine restarts that fast, but the rule should not
depend on it. A relay now stamps the heartbeats that it forwards with a boot ID, as the leader does with its term.
