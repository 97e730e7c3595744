# Admission of commits

## Problem

Nothing bounded the commits in flight below 4,096 per node. Under overload they queued at the leader, in front
of its heartbeats and Raft's messages. After a second each was submitted again, members abandoned their relays,
and tails expired, so lookups returned. Each of these added load.

All figures are from `CommitTraffic`, one seed, with 50 us per packet and 60 ns per byte, so that the leader can
send about 4,500 commits/s. The overload lasts 2 s.

| | Time until all have ended | p99 | Submission messages | Lookup messages |
|---|---|---|---|---|
| 9 nodes, 6,000/s, no limit | 4.4 s | 3.3 s | 42,100 | under 400 |
| The same with `CommitWindow` | 2.7 s | 1.2 s | 21,600 | under 400 |
| 20 nodes, 8,000/s, no limit | 6.9 s | 5.5 s | 108,200 | 82,700 |
| The same with `CommitWindow` | 3.7 s | 2.1 s | 34,000 | under 400 |

In the next 2 s at 1,000/s, p99 was 56 and 34 ms without the window, and 20 and 27 ms with it (19 and 23 before
the overload). At 1,000 and 2,000/s the runs are identical. Near saturation, at 3,000/s on 20 nodes, p50 rose from 75 to 95 ms and
p99 fell from 171 to 154.

## Options

| Option | Verdict |
|---|---|
| The leader refuses commits while its queueing delay is high | It has paid for the packet by then, and refusals are retried. Not built |
| A fixed number in flight per gateway | A share that protects the leader of 200 nodes would throttle a tool that uses one endpoint. Not built |
| A gateway's window is its successes of the last 100 ms, plus its share of 512 but at least 16 (chosen) | By Little's law the delay at the leader stays near 100 ms at any capacity. It needs no message |

A commit waits for the window before its terms are looked up, so that the lookup is fresh. After 5 s it gets 503,
and has certainly not been ordered. A commit on a blocked range leaves the window after 2 s. Until then, many such commits
can delay those of healthy ranges on the same gateway.
