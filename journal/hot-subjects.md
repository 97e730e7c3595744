# Hot subjects on 12 nodes

## Problem

On 16 cores, 12 nodes with 2,000 commits/s on 8 subjects beside 4,000 queries/s had a commit p99 of 8 to 9 s in
seconds 20 to 40, and 6 to 29 query errors.

## Cause

We suspected version chains and conflict retries. A profile shows neither. The nodes were cold: their compilers took about 215 CPU-seconds in
140 s, and commits fell 11 to 19 s behind in the first 10 s. The errors that the driver printed are all its own timeout of 5 s, and none fell in a
measured period after the backlog.

Three things that 0.1.0 lacks compete in those seconds, and probably explain why it had no errors. We did not isolate them.

- The I/O threads took 1.85 of 8 cores for 10 s, at the highest priority. By reading, this is the first poll of the [shard tails](one-trip-commits.md), which fetches the hashes of a whole small lexicon.
- Read copies and row terms are filled.
- In one run on 8 cores, the leader handed over three times in four minutes, because it appeared slow.

## Spacing the rounds

Once warm, 4 of the nodes' 10 cores went to the threads that handle a round of the log. A round costs every node an fsync and
several wakeups, and only clusters with relays spaced them. Settings were switched every 0.75 s in one warm cluster on 8 busy cores, at a quarter of the rates:

| Probes, ms | Commit p50; p97 | Query p50; p97 |
|---|---|---|
| 1 ms between rounds, as before | 10.7; 34 | 3.5; 26 |
| 1 ms, and up to 4 ms for the previous round's commit | 10.6; 30 | 3.7; 26 |
| 3 ms (chosen: 0.25 ms per node above 5 nodes, at most 3 ms) | 8.6; 26 | 2.5; 17 |
| 3 ms, and snapshot requests batched from a quarter of the rate | 8.9; 30 | 2.6; 21 |

Then three alternating runs from a cold start, on 16 idle EPYC cores with the drivers on 16 others:

```sh
WARMUP_SECONDS=50 DURATION_SECONDS=20 benchmarks/compare.sh PEERS /tmp/w 3000000 nunatak-12 hot-subjects
```

| | 1 ms | 3 ms |
|---|---|---|
| Largest backlog, s | 19.5, 13.6, 16.0 | 12.3, 14.6, 11.8 |
| Query timeouts during the warm-up | 24, 60, 122 | 8, 38, 0 |
| Commit p99 of the worse 10 s after second 50, ms | 18.5, 15.4, 9.9 | 13.5, 15.6, 15.9 |
| Commit p50 of the last 10 s, ms | 6.0, 5.4, 4.9 | 6.7, 7.0, 6.6 |
| Query p99 of the worst 10 s, ms | 9.7, 8.8, 6.2 | 5.6, 6.2, 5.7 |

Both meet the limit of 25 ms once warm. The spacing costs 1.3 ms of commit p50, which we accepted for the query p99. The host
was busier in the first run of the left column. Peak commit rates and separate machines were not measured.

## What did not work

Compiler threads at nice 0 in place of 5 (one run each, 8 busy cores, a quarter of the rates): the backlog peaked at 24 s
against 26 s, and commit p99 after 110 s was 57 ms against 48. The remedy for a cold node remains the [warm-up](warm-up.md).
