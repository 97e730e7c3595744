# Scaling to 201 machines

All runs used 4-core, 16 GB virtual machines in three zones, joined by tunnels with a round trip of
2.2 to 3 ms when idle. The tunnels use the machines' own cores. Current figures are in
[docs/scale.md](../docs/scale.md); this file records what broke on the way. Each figure is one run.

## Loading: 1.2 million triples/s on 48 machines

The first load of 200 million triples took 173 s, and left 3.5 GiB in the log although terms were
meant to bypass it.

| Attempt | Result |
|---|---|
| Guess: messages are too small. Scale term batches with the node count, retry staging, and free refused batches | No gain: 53 million triples parsed after 45 s, 1.2 GiB of log |
| Cause: the balancer was splitting and moving lexicon ranges all the time, and any change of a range refused every staged batch. Accept a batch unless a voter lacks it, and place the lexicon by shard count | 65.5 s, 10 MiB of log while parsing. The two changes were measured together, with replica groups |

## Loading: no leader on 201 machines

The first load on 201 cold nodes ended without a leader: 12 terms in 15 s. Staging timed out after
2 s, every loader fell back to the log with many 512 KiB batches at once, those travelled on the
control connections, and each was sent again every second. The fallback now uses the bulk
connections, one batch at a time per node and one at a time at the leader; staging waits 10 s; and a
repeated request waits longer each time. The next run loaded 2 billion triples in 181 s, with one
needless election.

## Queries: fan-out

With about 25 scattered ranges per node, 4,000 queries/s on 48 machines took about 100 cores at a
median of 60 ms, beside commits. Each step of a query reached 20 or more nodes. Replica groups with
contiguous runs of ranges, whole stars in one message and a cheaper envelope raised the rate of 400
closed-loop clients from 8,300/s to 10,100/s (384 clients), and cut their median from 43 to 33 ms.
That is far from linear. What remains is the number of sequential round trips per query, and joins and
aggregates that run on the gateway.

## Pacing in place of relays

Pacing was tried before relays because it is 20 lines: each node sends one fetch per interval, and the
interval grows with the cluster. At 30 us per node, 100 nodes on one machine saturated the voters, so it
became 60 us. The guess that this would do for 200 nodes was wrong on this network; see [relays.md](relays.md).

| 201 machines | Pacing (e2d5fe1) | Relays (1a25a8e) |
|---|---|---|
| Load of 2 billion triples, million/s | 11.0 | 14.4 |
| 4,000 queries/s and 2,000 commits/s offered: query p50; worst 10 s p99, ms | 115; 307 | 39; 128 |
| Commits/s then | 1,470, with 600 clients | 1,698, with 150 clients |
| The leader's control thread | 62% | 52% |
| With analytic clients and a load: query p99; commits/s | 6.6 s; 860, load at 4.1 million/s | 766 ms; 642, load at 0.6 million/s |

The builds also differ in remote reads, staged queries, commits and loading, so no row is the gain of relays
alone. The load of 200 million triples on 48 machines went from 61 s to 43 and 46 s when each loader stopped
opening sessions on many nodes.

## The working day on 201 machines still misses

There was one run, so the causes below are correlations.

| Observation | Reading |
|---|---|
| Without analytics and a load, nodes used 0.5 cores and their tunnels 0.6. With them, 0.6 and 1.2, and query p50 doubled | The added work is bytes in the tunnels, where lanes give no priority. The load ran at the same rate during the faults, when p50 was 42 to 46 ms and the analytic clients spent most time in the query that stays on one node. So exchanges between stages are the likely cause |
| The balancer planned about 700 replica changes, 250 splits and 250 merges a minute for six minutes, and went from 801 to over 2,000 ranges | A node does 0.5% of the work, so one heavy query can make a range hot. The balancer now disregards bursts ([balancing.md](balancing.md)). Its cost was not measured, and the run was not repeated |
| One analytic shape took over 120 s on its coordinator, against 254 ms at 200 million triples on 48 machines | The coordinator's threads were busy and the other nodes idle, so it did not run in stages. The planner has changed since ([distributed-joins.md](distributed-joins.md)); the run was not repeated. Four such queries were still running during the measurement without a load |
| Query p99 was 0.9 s for four seconds after a zone came back, and 0.5 s after one node restarted | Unconfirmed: 67 nodes open TLS connections to 134 others at once, on threads that also carry reads |
| Two elections in the first 6 s of the load on cold nodes | As in the earlier run; nothing failed |

A second measurement without a load, at 2.6 billion triples, gave p50 34 ms and a worst p99 of 86 ms on two drivers, each
with 632 of 667 commits/s. The third driver was itself up to 32 ms late in sending, and saw p99 750 ms.

## Also found

- One query waited five minutes for a read on a cold cluster. No stack was captured. A routed read
  could wait for one unanswered request until its deadline; it now starts over after 10 s.
- Reads failed with 503 while replicas lagged, because the retry period counted from the start of the
  read. It now counts from the first failure.
- The guaranteed load rate applied per node, so 201 nodes never throttled a load below millions of
  triples/s.
- Keeping 36 pages of a remote scan in flight did not speed up analytic queries on 12 machines
  (1,381 ms before, 1,541 ms after).
- A first set of "wrong answers" on 48 machines was a mistake of the experiment: a second driver
  committed while the first assumed that nothing changed.
