# Balancing

## Problem

Bytes must be even within 20% and the busiest node must do at most 1.5 times the mean read work,
without oscillation, while a query touches few nodes. These goals conflict: even work wants every hot
key interval on all nodes, and low latency wants it on one.

## One potential function

Separate balancers for bytes and for load would undo each other's moves. A move is therefore accepted
only if it lowers one sum, of squared relative sizes plus a quarter of squared relative work, by a
margin. The sum falls with every move, so no layout repeats. The tests run the policies against a model
cluster whose reports have 30% noise, and require two minutes without an action.

That test later caught one move, minutes into a steady workload, that a noise peak had made barely
profitable. Work now counts as a gain only on a node above 1.25 times the mean.

Ranges split at a tenth of a node's data rather than at a fixed 256 MiB. With the fixed limit, a store of
20 million triples (450 MB) has too few ranges to balance 12 nodes.

## First layout: single replicas, one range at a time (commit 5a76aa8)

It met the balance targets on 6 and 12 nodes, and failed in three ways on 48 machines with 200 million
triples:

- **Fan-out.** An interactive query made about 40 remote calls. Moves preferred neighbouring ranges, and
  we had assumed that this kept runs together. It does not when one node feeds many: the receivers take
  turns at the end of its run, so adjacent ranges go to different nodes.
- **Lexicon churn.** While a load was parsed, the lexicon was nearly all of the data. It split into 256
  ranges, and 20-30 of them and most empty statement ranges were being copied at any time, because
  reports of a growing size differ by their age.
- **Planning time.** In the model a round took 1-3 ms with 48 nodes, 13 ms with 500, and 55 ms while
  scattering a load, on the loop that also issues snapshots.

## Second layout: groups and runs (commit 10cbc3d)

A move now takes all voters of a range to an existing replica group and continues along the run until
the group is full. The lexicon is balanced by shard count, which needs no reports. Planning has its own
thread. In the model, a load scattered over 48 nodes gives 16 groups, 20 runs per order, and sizes from
0.94 to 1.01 of the mean.

Options that we reasoned about and did not build:

- *One contiguous interval per node, always.* It is the best layout, and an empty store starts with it.
  But adding one node shifts every boundary, which moves about a quarter of all data at any cluster size.
- *Concatenating the orders,* so that SPO is on a fifth of the nodes. SPO takes about three quarters of
  the reads, so the work balancer would spread it again at once. Each order is spread by itself instead.

Replacing a single failed node mixed groups, until [regrouping](#replica-groups-after-a-repair) was added.

## Local copies

This policy (last in commit 9babeba) has been replaced by read copies, which work at any cluster size and which no load
waits for. Read replicas that it left in a store are removed like those of a range that has cooled.

Five node processes on one 8-core machine, 5 million triples, interactive queries. Replication factor 5
shows what it is worth to read everything locally; two alternating runs each:

| | Factor 3 | Factor 5 |
|---|---|---|
| Queries/s, 16 clients | 3,233; 2,793 | 7,693; 9,809 |
| p50 at 600 queries/s, ms | 3.0; 2.9 | 1.1; 1.2 |
| p99 at 600 queries/s, ms | 9.3; 8.2 | 3.6; 2.8 |

Nodes that hold 60% of the data thus spend most of their time on the other 40%, nearly all of it in
thread wakeups. Busy clusters of 4 or 5 nodes now copy the orders in use to every node. Later, with that
machine slower throughout, single runs gave 4,489 queries/s and a p50 of 2.3 ms with copies, against 5,435
and 2.2 ms with factor 5. The copies raised each node's data from 67 MB to 107 MB.

After remote reads had become cheaper, we compared copies on and off on two machines, after a minute of
warm-up: 6,577, 7,918 and 7,456 queries/s against 4,599, 5,416 and 4,050, and a p99 at 1,500 queries/s of
3.3, 2.4 and 3.5 ms against 6.7, 3.5 and 7.9 ms. After a shorter warm-up (40 s) the p99 at 600 queries/s
was worse with copies, 11.5 and 10.3 ms against 6.2, 4.8 and 5.5 ms; we suspect compilation of the local
path, and did not confirm it.

Copies apply each commit and stage each load five times instead of three. Beside 500 queries/s, 500
commits/s and a load of 50,000 triples/s the cost was below the noise: commit p99 was 101 and 166 ms with
copies, and 144, 131 and 194 ms without. Their cost to an unthrottled load was not measured.

Copying only the lexicon in larger clusters (commit 29ed7ef) looked as promising, since lexicon reads were
half of all messages on 12 nodes. It gave 2,299 and 2,141 queries/s against 2,111 and 1,953, and no
consistent gain at 600 queries/s (p50 4.3 and 2.4 ms against 2.8 and 3.4 ms), for 70 MB per node instead of
29 MB. Each query still waits for its statement reads. We removed it.

## What the scenarios found

- With the balancer off, the busiest node first seemed to do 11.9 times the mean work, where 4 is the most
  that three replicas on 12 nodes allow. Nodes that held everything did not sample their reads.
- Once the watermark had moved, every large add-only upload failed with 410, because an empty set of
  retractions was validated from snapshot 0. Only a run longer than the retention shows this.
- Growing and shrinking miss the latency target on one saturated 8-core machine. Per-second p99 rose from
  about 50 ms to 100-400 ms while six JVMs started, before any data moved, and to 700 ms during the
  copies. See "Latency while growing and shrinking".
- Disk use was 1.09 times that of a fresh load after 4 minutes of commits, and 6.85 times after 35. The
  short run hid that the lexicon keeps the terms of retracted statements.

## Many nodes on one machine

With 48 processes of 400 MB on a busy 32-core machine, a load, queries, commits and `check` gave no error,
at 40 threads and 322 file descriptors per node, but with latencies of seconds; the C2 compiler took 12 of
the 23 cores in use. With 100 processes (C1 only) the counts were 39 and 353, and the load and `check`
passed, but 100 queries/s and 100 commits/s were not served at all. The five voters' control threads, which
got a third of a core each, were the busiest. The simulator shows why: every node fetched and reported
every commit, so 200 commits/s caused 20,800 reports per second at the leader with 100 nodes, and 38,400
with 500, where pacing bounded them. The pacing limit was halved afterwards; that run was not repeated.

## Copy speed

A rebuild ran at 21 MiB/s of stored data, with one request at a time: the source read a chunk, the network
carried it, the receiver stored it, and only then did the next request leave. Lexicon chunks were 256 KiB,
because each was interned in one task of the apply loop. We estimated 100 MB/s or more for each stage
alone.

Now a copy fetches one chunk while it stores the previous one, four copies run at once, and a lexicon
chunk is 1 MiB, interned in tasks of 32 KiB. Placement assigns three ranges ahead instead of one, or
large ranges would leave the parallel copies idle. We measured these together only. A second node joins
one that holds 60 million triples (1,205 MiB), both on one 8-core machine, alternating:

| Seconds | Before | After, `--max-copy-rate 0` |
|---|---|---|
| Until the statements (675 MiB) are copied | 13.9, 15.2, 15.5 | 5.6, 5.9, 5.2 |
| Until the lexicon (530 MiB) is too | 37.2, 37.3, 35.9 | 14.1, 14.7, 14.1 |

A repair assigns ranges in key order, so the lexicon mostly follows the statements, one range at a time.
Reserving two assignments for it should overlap the two. Our one comparison, on an overloaded machine,
showed nothing (24.7 against 24.9 s), so we did not keep that. Every term is decoded, hashed, inserted,
encoded again and merged. Shipping its segment files would avoid all that, but a file holds all shards of
a node, so runs would have to be cut out of it and shared with their symbol tables. We did not build that.

The apply loop also used to refuse any change of ranges while an import ran, in case the import landed
after its range was dropped. With overlapping imports that would have starved the log. The guard was
never needed, because the store applies a drop to the imports in progress.

## Copy throttle

Each node limits what it receives and what it sends; a source tells each receiver how long to wait, so
no request is held until it times out. The default of 32 MiB/s is about a third of the speed above, and
fills a production node (18 GB) in about ten minutes. A lexicon copy is throttled only up to the terms
that existed when it began, or a fast load would keep it from ever ending.

A node cannot see whether other voters have gaps, so a voter's own gaps are never throttled.

We considered letting garbage collection continue up to the position of the oldest gap, since throttled
copies pause it for longer. That breaks the store's rule that a key has all its versions below the
watermark, and we left it.

## Replica groups after a repair

Repair and balancing moved single replicas, so one replaced node left voter sets that overlapped for
good. When the node count permits, each round now derives a partition into groups from the heaviest voter
sets, moves stray ranges to the closest group, and balances only between groups.

The first version copied 4.7 times a node's data to replace one of 12 nodes in the model. The balancer
had filled the empty replacement during the repair delay, and then moved more to its incomplete group. An
empty node is now held back while another is unreachable, and a group is balanced only once it is complete.

With local copies, a node could hold all of the order that is left out, and so everything. Our first
test could not reproduce that, because the model had no lexicon. With one of 0.25 to 4 GB beside 600 MB
of statements, 7 of 10 cases failed: the margin for a move and the range size both refer to a node's
data, which is then mostly copies. Basing the margin on the data that can move fixed one case, and doing
the same for the range size fixed the other six.

## Loads that failed during decommissioning

The first run on separate machines lost a load with 503. Balancing paused while a load staged, but
decommissioning counted as repair and replaced all three voters of a range, none of which had the
segments. Pausing it too would let overlapping loads block it for ever. The copy now proceeds, and only
the switch waits for the loads that began before it. The regression test failed once more after that fix:
the leader was among the leaving nodes, and its successor took the new replicas to have been there all along.

The simulation races all of this with commits, loads and queries: 40 seeds had 3,823 splits, 576 merges,
8,272 moves and 199 reads of collected snapshots. Two bugs that we planted in the new copies were caught
by 4 of 40 seeds (terms minted during a lexicon copy are dropped) and by 22 (a gap closes before its
last import). On real processes, `verify` with kills, wipes, 2 MB ranges and a repair delay of 2 s found
no violation in 67,783 commits. A first such run reported hundreds, because we had set the retention to
10 s and its clients reuse snapshots and idempotency keys for 20 s.

## Latency while growing and shrinking

We moved `growth` to 12 machines of 4 cores, and a driver. The full working day overloads six of them: the
commit backlog grew for ever, and the node that led the log and ran the analytic queries was 85% busy even
at the rates that we then used (2,000 queries/s, 1,000 commits/s, 75,000 loaded triples/s, one analytic
client, 20 million triples). Each row is one run, on different machines and with other changes to the
product in between. Figures are the p99 of the worst window over that of the steady phase.

| Build | Queries: growing | Shrinking | Commits: growing | Shrinking |
|---|---|---|---|---|
| Throttle at 32 MiB/s | 2.6 | 1.1 | 3.9 | 1.5 |
| A new node replaces no voter for 40 s | 1.7 | 2.2 | 1.9 | 4.0 |
| Moves get a quarter of the rate under pressure, and reads avoid slow nodes | 1.1 | 1.0 | 1.2 | 1.3 |
| The same with 10 million triples, so that growing ends within its minute | 1.5 | 1.9 | 1.5 | 1.9 |

In the third row bytes were still 1.51 apart when the phase ended. The fourth has less data but twice as
many loads, since a load is 5% of the graph, and its margin is thin.

What the suspected causes turned out to be:

- *One saturated machine.* With the second build, the old setting (12 nodes and the driver on 8 cores)
  still gave 6.8 and 12. Shrinking was worse than before any change (3.3-3.6), since parallel copies
  take more of the shared cores. Figures from one machine say little about this target.
- *Cold nodes.* The first row's miss is one stall of three seconds, when most ranges had just switched
  and an analytic query first scanned the new nodes. Five of the six showed a run queue of 10 with idle cores,
  and those we examined a third of their time in the kernel; we suspect first-touch page faults. With all
  three voters of a range cold, neither a hedge nor a majority could avoid them. Keeping the old replicas
  for a while removed the stall.
- *Copy work.* The second row's miss is the first 10 s of decommissioning, in which the busy old nodes
  copy the lexicon. At 32 MiB/s that is about 450,000 terms per second on the apply thread, which commits
  need too; we inferred this and did not profile it. The price of the quarter rate is time: moving 200 MB
  to each node took 15-20 s before and over 60 s after.
- *Compaction after copies, and stale routing.* Neither showed: the windows after the last switch are flat.

We first designed a slow start of the copy rate, so that a new node's traffic would grow gradually. A node
receives only four or five large ranges here, and one range can be 40% of its reads, so no copy rate makes
that gradual. The old replicas had to stay.

## Reloading

Commit p99 was 10.7 s in the 35-minute run, and we had blamed the loads. The p99 of each second shows
that it is the start: five cold JVMs on 8 cores get 2,000 commits/s, a load and two large queries from
the first second. In a run of 400 s, p99 reached 8.1 s after 4 s, the backlog was gone after 42 s, and
no later second exceeded 1 s. One percent of 35 minutes is 21 s, so this backlog is the run's p99.

The comparison of disk use was wrong too. The long query causes local copies, which stay for two minutes
after it ends, so the old cluster was measured with five replicas of the lexicon and SPO or POS, and the
fresh one with three. We first blamed slow compaction for the statements' 1.46x. The scenario now waits
for the copies to go. The export that is loaded afresh has all live statements, those of the commits
included, and the logs are back to a few MB, so the rest of the comparison was right.

The corrected 35-minute run has 3.8 times the disk use of a fresh load, which is still a miss. Statements
take the same space (379 and 380 MB). The lexicon takes 1,852 against 209 MB, or 130 bytes per commit and
replica for terms that no statement uses any more. Dropping their text would give a term a second ID when
it returns, so the target cannot be met while commits mint terms and each term keeps its ID for ever.

That run's commit p99 was 4.8 s: the backlog of the start lasted 37 s, and after the first minute the
10 s windows had 8 to 135 ms. The cold start is not fixed (see [JVM options](jvm-options.md)).

## Bursts in a large cluster

On 201 machines the balancer never came to rest ([scale.md](scale.md)). Thresholds are relative to the mean
work of a node, which is 0.5% of the total there, so one heavy query can lift a range above them in the 4 s
average. In the model with 201 nodes, one burst per second of ten times that mean, on a random key, caused 205
actions in 90 s. With the median of the last five one-second samples as the input of the average, it causes
fewer than 10. The price is a reaction about 2 s later; one run of `scenario hot-class` on 8 cores ended at 1.15
times the mean. That bursts were the whole cause on real machines is a
guess: that run was not repeated.

## Coming to rest

That guess was incomplete: on 48 machines the balancer still planned changes in each of 18 minutes, also while a node was
down. The model had bursts of one second. With Zipf-skewed keys and four concurrent bursts of 1 to 9 s, as from four
analytic clients, it reproduces the fault. Actions in five minutes, after five minutes of the same traffic:

| Nodes; read work per second | Median of 5 samples, then an average | Estimate held between two percentiles |
|---|---|---|
| 48; 200,000 | 3,349 | 28 |
| 201; 200,000 | 4,391 | 0 |
| 48; 1,000 | 3,259 | 0, by the new floor alone |

The proof that moves end assumes constant inputs. Any average keeps moving, and among thousands of ranges one always crosses
a threshold. The estimate now stays where it is until it lies outside the 10th to 90th percentile of 20 samples. The price is
that a hot range is noticed after 20 s instead of 5. The 28 actions were one episode and its reversal, on one range that
random bursts kept busy; the test now rotates its bursts over the ranges, and requires no action.

Two more causes showed on 18 local nodes and in the model:

- With read copies, the owners' read work under 500 queries/s was 0 in 48 of 50 seconds, and 131 and 2,507 in the others.
  The floor of 100 for the whole cluster is below such a residue. It is now 100 per node.
- One suspected node of 48 dissolved the replica groups, since 47 does not divide by 3, and changed every mean. A hot key then
  caused 18 actions within the repair delay. Balancing now waits until every member is reachable or removed. Resuming it as soon
  as the repair had ended made replacing one of six nodes copy 925 MB, over the test's limit of three times the node's 300.

`scenario hot-subject` at 2,000 lookups/s, one run each on an overloaded machine: with read copies the replicas' read work fell to 0
after 30 s, so its ratio was undefined. Without them the busiest node fell from 3.7 to 1.1 times the mean after 40 s. The hot
scenarios now turn read copies off.

Loads are still pre-split and scattered while a node is down. That moves almost no data, and a load that began in that second
would otherwise land on a few nodes.

## Growth with read copies

One run grew six local nodes to twelve and back, with 3 million triples, 500 queries/s, 200 commits/s and a round trip of 3 ms, on a machine with
a load average above 100. No request failed, and bytes were within 9% at twelve nodes and 2% at six. Query p99 of a second was 22 to 46 ms before, up to 232 while
growing, and up to 60 while shrinking; commit p99 was 38 to 72, 268 and 172. Empty requests had a p99 of 190 ms in the worst second, so
the query spikes are the machine's. The start of decommissioning raised commit p50 from 26 to 33-54 ms for the six seconds of the copies.

The new nodes were voters within 28 s of their start. Their warm-up of 40 s applied only under read work, and read copies
had taken all of that from the replicas. Log entries now count as traffic too.
