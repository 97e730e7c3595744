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

## Relays were not built

The plan was one relay per 32 nodes for the log, progress reports and snapshot requests. Pacing was
tried first because it is 20 lines: each node sends one fetch per interval, and the interval grows
with the cluster. At 30 us per node, 100 nodes on one machine saturated the voters, so it is 60 us.

The guess that pacing would do for 200 nodes was wrong on this network. With 201 nodes the leader's
control thread ran at 62%, a TCP connection to that machine took up to 20 ms, and 600 clients
reached only 1,470 commits/s. Aggregating progress reports is the next step.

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
