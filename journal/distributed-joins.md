# Joins and aggregates across nodes

## Problem

Joins, filters and aggregates ran on the node that received the query. With 200 million triples the
analytic geometric mean was 437 ms on 3 machines, 1,381 ms on 12 and 1,479 ms on 48.

Unless stated, figures are from 12 virtual machines with 2 cores each, 100 million triples, TLS and one
analytic client: the geometric mean of the 13 shapes over 20 s, after about a minute of warm-up. They are
single runs of successive builds, which also contain other changes. Two runs of one build differed by
up to 35%, and the machines by a factor of 2 in speed.

## Roofline

Under analytic load one node spent 30% of a core in the tunnel, the kernel and TLS. By the sizes in the plans
it moved about 21 MB/s each way, which is about 7 ns per byte at each end. A bit-packed row of two IDs is 5 bytes, so exchanging it costs
70 ns, where a scan costs 8 ns and a probe 10 ns. A round trip is 3 ms, and a stage needs two. The design
therefore has to avoid exchanges, not only spread them; on a data centre network they would cost far less.

## Shipping the plan

| Option | Outcome |
|---|---|
| A wire format for every step | Not built: a second description of each operator, which must change with it |
| Each node plans for itself | Not built: every node would send the statistics messages, and plans could differ |
| Send the algebra and the recorded statistics, and plan again | Chosen. A fingerprint guards against another build |

Jena's SSE syntax cannot write a variable in a VALUES row, which is how parameters appear; they are written
as literals. The coordinator parses its own text once, and runs a query alone if it does not round-trip.

## Steps

| Version | 12 machines, ms | 3 machines, ms |
|---|---|---|
| Divide the first scan; send rows to the owner of the next key; merge partial groups | 849 (30 s warm-up), 482 (warm) | 407 (30 s warm-up) |
| Hash tables computed once, then partitioned or broadcast | 359 | |
| Scans by subject; filters on the table's side; restart after an overrun | 239 | 218 |
| Predicate test inside the storage scan; corrected costs | 237 | 261 |
| Exchanges count in the join order | 3.4 queries/s, against 2.7 in the row above | 2.5, against 2.6 |
| Zones without the predicate are skipped | 3.1 queries/s | |
| No read sampling in stages; slow nodes get fewer rows; fewer samples per scan | 195, 262 | 418, 411 |
| The same build with `--distributed-queries never`, between those runs | 1,147 | 993, 877 |

The 3-machine cluster became about twice as slow during these runs, also for a shape that runs without stages.
The cause was not found, so only adjacent runs compare. The last three changes were not measured one by one.

1. **Lookups at the owners only.** Every node built every hash table from remote pages: 12 times the
   traffic from the 3 replicas of a predicate, and the planner's bushy plans left most work on the
   coordinator. A seek at the owner cost about 300 ns, several times a scan and a probe.
2. **Partitioned hash joins.** A sampled node was 63% idle. A predicate's POS range is on 3 to 6 nodes however
   large the cluster is, and their links were the limit. More machines could not have helped.
3. **Scans by subject.** Reading a pattern from SPO costs about 8 times more rows, but on every node and
   with no network, and the whole star is then local. This is the part that grows with the cluster.
4. **Skipping rows in that scan.** Testing the predicate before decoding the other columns gained nothing
   measurable, because copying and verifying the blocks is half the cost. A lazily built word per 4,096
   rows now skips other kinds of subjects. That gained nothing in its run either, for the next reason.

## Failures and wrong guesses

- **The balancer chased the scans.** A stage's scan was sampled as read work at its start key, so one client
  caused continual splits and copies, which share the bulk lane with exchanges. A profile showed
  `CopyServer` with 8% of the samples. Stages now read without sampling.
- **The run-time switch from lookups to a hash table** is right for one node and ruinous for twelve: each
  fetched 6.4 million rows, and one shape took 705 ms instead of 309. In a stage it needs 20 times the seeks.
- **Estimates.** One shape is estimated at 3,000 rows and has 1.2 million. No threshold helps, so a query
  that has processed a million rows and returned none starts again, assuming that every join is large.
- **A fixed 2 s limit on silence.** A short query with inflated estimates ran in stages, and stalled 2.5 s when a node was
  paused. The limit now starts at 100 ms and grows with the query's age, and a plan that proves small loses its stages.
- **Small batches after a grouping** cost 64 sequential round trips, 300 ms, in the next lookup.
- **A coordinator at background priority** waits behind its own node's tasks between stages. Only its
  pipeline runs in the background now. The gain was not measured alone.
- `--analyze` deoptimizes the operators on every node at first, so its early times can be several times too high.

## Correctness

- Rows reach the client only after the last stage, so a failure restarts everything without the node.
  Repeating only the lost tasks would need outputs that are deterministic per partition; not built.
- Ownership is a hint. A node reads what it does not serve through the usual verified reads, so only two
  things must be exact: the scan intervals partition the keys, and equal IDs have equal destinations.
- A commit can mint a term during a query, and two nodes then know it by different IDs. Columns that may
  hold computed terms travel as terms, and rows are routed only by IDs that a statement has bound.
- A table is computed once, since a subquery with LIMIT or SAMPLE could differ between nodes.
- A failed stage falls back to the coordinator, which would hide its defects. The forced tests therefore
  also assert that no attempt failed.

## On real processes

- Two analytic clients for 45 s, while one node was paused for 10 s and another was killed: four attempts were
  repeated, no query failed, no answer was wrong, and the slowest took 3.8 s (with the fixed 2 s limit).
- At 600 interactive queries/s, one of about 33,000 ran in stages. Their p99 was 45 ms alone and 76 ms beside one
  analytic client. After that run a gap was closed: a task of under 250,000 rows escaped the core budget.
- After the limit on silence was lowered, ten pauses of a node other than the leader stalled clients of other nodes for 73 to 253 ms
  (`verify --faults pause --stall-trials 10 --triples 2000000 --intensity 0.1`, five processes on a busy machine).

## Not built

Streaming between stages, which would overlap transfer and work; filters of a table's keys sent to the
scans; a divided path search; splitting a frequent key over several nodes; skipping predicates where a scan
also merges recent commits.

## A grouping that lost its stages at 2 billion triples

On 201 machines, a histogram over a grouped subquery ran on one node and timed out, although it took 254 ms at
200 million triples. No attempt had failed, so the planner had refused. The estimate for a computed key is one
group per input row, and beyond 20 million gathered rows the planner prefers to stream from the coordinator. That limit
no longer applies to partial groups. A test reproduces the refusal with a similar query; the large run was not repeated.
