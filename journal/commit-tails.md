# Slow machines on the path of a commit

## Problem

On 200 machines a commit took 73 ms: 9 for terms, 17 for replication, 29 for delivery, and 15 to the leader and back. A tenth of the machines
were slow, and a commit could wait for one that no majority needed: in a relay's group, as the target of a term lookup, or as the [snapshot delegate](snapshot-quorums.md).

## Method

`CommitPathBenchmark`, in simulated time: 1.1 to 1.8 ms per hop, 2 to 6 ms for 1% of the packets, fsyncs of 0.5 to 1.5 ms, and 50 us per packet on each
node. A commit has 12 random statements and looks up 4 new terms. A slow node's hops and fsyncs take three times as long. Nothing else takes CPU time, and
clients use neither voters nor slow nodes, so the runs compare designs and predict no real figure. Each is one second of one seed; repeats differ by about 0.5 ms in p50 and 4 ms in p99.

A commit has ten hops, two fsyncs and half a round of waiting: 20 ms on 200 nodes with no queue. It took 27: 3.7 for terms, 8.5 for replication, 10.5 for delivery and 4.3 to the leader and back.
Delivery pays nearly the maximum of each hop's jitter, because a commit needs about 29 ranges. The rest is the leader's packet queue.

## Each change by itself

200 nodes, 2,000 commits/s, in ms. "One zone" has all slow nodes in one zone, so that every range keeps a fast majority.

| Change | Effect | Packets/s at the leader | Verdict |
|---|---|---|---|
| A relay sends just after three quarters of its members have reported | One zone: p50 27.3 to 26.6. No gain if no node is slow | +750 | Kept |
| It also forwards late reports after a quarter of a round, not half | One zone: 26.6 to 26.4 | +450 | Not kept |
| It waits an eighth of a round after the median member | Slow nodes anywhere: 34.3 to 35.0 | +850 | Not kept |
| Heartbeats name the nodes that usually report later than the median, and reads avoid them | Mean lookup 5.7 to 4.0; 3.7 if no node is slow | 0 | Kept |
| Commits detour through relays above 48 entries per round of 7.5 ms, not 32 | Mean way to the leader and back 4.8 to 4.1 | +400 | Kept |
| Nodes ping the leader at random phases; an election had synchronized them | p99 36 to 41 before, 37 to 38 after | 0 | Kept |
| Rounds of 6 ms, not 7.5 | 26.8 to 25.8 | +1,800 | Not kept: every node would fsync a quarter more often |
| Rounds of 5 ms | 27.0 to 26.3 | +2,800 | Not kept |
| 9 relays, not 15, and so rounds of 4.5 ms | 27.0 to 25.8 | +2,900 | Not kept: a relay had 18,900 packets/s at 30,000 snapshots/s |

The wrong guess was that the relays' waits were a large part of the delivery. With a tenth of the nodes slow, about 3% of the ranges have two slow replicas, and
most commits touch one of those. That wait, 5.5 ms here, is one that promise 1 requires. Only a placement that keeps slow machines in different replica groups could remove it.

A test that pauses each follower in turn found another dependency. A node that had itself paused for 120 ms took its source of the log for dead, and polled a remote voter for 2 s. When that voter
paused next, commits took 129 ms. A late tick now postpones the timeout once.

## Result

| p50; p99 in ms | 24 nodes, before | After | 48 nodes, before | After | 200 nodes, before | After |
|---|---|---|---|---|---|---|
| 2,000 commits/s | 22.7; 27 | 22.7; 28 | 23.3; 28 | 23.4; 28 | 27.5; 41 | 27.2; 38 |
| A tenth of the nodes slow | 29.6; 40 | 28.7; 34 | 29.2; 39 | 28.5; 36 | 34.4; 48 | 32.6; 43 |
| Also one follower | 30.5; 40 | 29.4; 38 | 31.6; 45 | 28.9; 36 | 35.1; 48 | 33.1; 46 |
| 10,000 commits/s, no slow node | 28.4; 34 | 28.4; 34 | 28.8; 34 | 28.8; 35 | 35.9; 47 | 37.5; 49 |

The leader of 200 nodes handles 12,500 packets/s in place of 10,400, of which 900 are for the followers' snapshots.

## Delivering entries while the log replicates them

Commit 9d2d1995 holds a prototype, for timing only. The leader sends each round to the relays when it starts, members fsync and report their parts, and the committed entries follow as before.

| p50; p99 in ms | Without | With |
|---|---|---|
| 24 nodes, 2,000 commits/s | 22.7; 28 | 18.6; 23 |
| 200 nodes, 2,000 commits/s | 27.0; 37 | 22.0; 33 |
| 200 nodes, 10,000 commits/s | 37.5; 50 | 31.3; 45 |
| Opening a snapshot on 200 nodes, with the wait for the local replica | 3.6; 8 | 3.6; 8 |
| Packets/s at the leader; at a relay | 12,500; 4,600 | 14,100; 6,400 |

It is the only large gain that was found, and it was not kept. Today a majority of each touched range knows on disk that an acknowledged entry is *committed*. Two mechanisms rest on that: the
[witness poll](witness-poll.md), which keeps a rolled-back voter from overwriting the entry, and [`recover`](forced-recovery.md) after the loss of the voters that had it. Neither can trust a tentative entry. So the early fsync would satisfy the words of
promise 1, but nothing would ever read it, and the commits of the last milliseconds would depend on the voters alone. A full version needs `recover` to continue a history from the replicas' tentative tails.

Not built: followers could acknowledge to the relays as well, which would then learn of a commit one hop earlier and lose no protection. That would save about 2 ms, for 60 more packets per round and a second implementation of Raft's commit rule.
