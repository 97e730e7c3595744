# Runs of the stand-in on separate machines

## 24 machines, before the first run on 200

**Question.** 24 nodes saturate 32 cores, so their times there say little. With four cores each: where does a commit's time go, now that three voters are dedicated;
do column copies settle at the stand-in's density of 10 million triples per node; what limits the peak; and which large queries stay slow? The script has also never run on separate machines.

One run of 878b7098: 24 machines and two drivers of 4 cores, 250 million triples, TLS, `--memory 8g --max-local-copy-size 900m`. It cost 21 core-hours. No checked answer was wrong; most analytic answers were not checked.

| p50; p99 in ms | Queries | Commits | Two bare rounds | MB/s sent by all |
|---|---|---|---|---|
| 4,000 queries/s alone | 10.2; 41 | | 6.8; 27 | 114 |
| 2,000 commits/s alone | | 23.8; 49 | 5.9; 18 | 162 |
| Both, 30 to 50 s after the load | 42.5; 150 | 74.8; 1,253 | 10.2; 34 | 1,187 |
| Both, after the copies had settled, twice | 16.4; 177 and 18.0; 73 | 31.1; 578 and 45.3; 119 | 7.2; 29 | 344 and 254 |
| The working day | 22.1; 98 | 50.4; 1,028 | 9.3; 39 | 1,112 |
| The same while a zone was killed | 32.6; 144 | 1,827/s, with a growing backlog; longest gap 572 | 10.6; 62 | 1,079 |

The peaks of 800 clients were 28,800 queries/s, at 1.09 ms of CPU each, and 10,700 commits/s. Analytic queries had a geometric mean of 235 ms alone and 875 in the working day.
The machines are joined by tunnels on their own cores, whose traffic the bytes include.

- **An idle core is no spare capacity.** The machines were at most 65% busy, yet background bytes nearly doubled the bare round trip, and a commit has five of those.
- Column copies settled in about 130 s, and 89% of the queries were forwarded, also beside the load. A query made 1.2 read calls.
- Row terms took 7 cores for three minutes and over one core afterwards, although few queries still needed them.
- Snapshot probes were 60% of all messages with queries alone. Beside them, a commit's replication took 6 to 11 ms in place of 3.9.
- The leader handed over once in the working day, as a slow leader.
- The text index took as much disk as the replicas.

## 36 machines

**Question.** Do the background scheduler, row terms on demand, the snapshot taken during the forwarding hop and the new stages lower latency on separate machines? A saturated local machine cannot show it,
and the run on 200 machines should not be spent on faults that fewer reveal. Relays begin at 33 nodes, so 24 would no longer run the commit path of production.

One run, soon after b164dc7f, with 375 million triples and `--max-local-copy-size 1350m`, for 23 core-hours. **It did not answer the question:** the hosts were much busier. Two bare rounds
took 11 to 20 ms, and the median machine lost half a core. The run had no idle step, which would have separated that from the store's own traffic.

| p50; p99 in ms | Queries | Commits | Two bare rounds |
|---|---|---|---|
| Each alone | 14.0; 79 | 50.2; 120 | 11.4; 42 and 12.2; 42 |
| Both | 16.9; 114 | 54.8; 153 | 15.7; 137 |
| The working day | 26.9; 142 | 1,629/s, with a growing backlog | 19.9; 119 |

There was no wrong answer, failed query or election. In bare round trips, a query beside commits fell from about 4.7 to 2.2, and a commit alone stayed at 8. Copies settled in about 110 s, but took a third of the nodes' CPU time meanwhile.
[Row terms](row-terms.md#a-disk-budget) still never rested. A large query's page requests grew with the square of the node count.

## 201 machines, first run

**Question.** Which of the stand-in's targets hold with 2 billion triples, and what is the next bottleneck? Dedicated relays, the column coordinator with 183 storage nodes, and exchanges between that many have run only in
models and in the simulation. Copies that exceed a machine's memory, and the peak, need the real size.

b325a359, with eight drivers of 8 cores, for 157 core-hours, of which starting the machines took 39. The nodes settled in 29 s. Idle, two bare rounds took p50 6.9 and p99 27 ms.
**The load stalled at about a tenth of its terms, so nothing else was measured.**

The leader searches each staged batch's fingerprints in its window of recent terms. Since 037aaedd that runs off Raft's thread, behind a queue. With 201 loaders the queue took more than the
second after which a sender repeats its request. Each copy joined the queue and was searched in full, even if its batch was already in the log, so every answer came after its attempt had timed out.
The leader received up to 65 MB/s of such copies, held about 10,000 of them in 4 GB, and ordered almost none. There were three elections, probably for lack of heap. 0.3.0 had no queue, and
dismissed a known batch at once. With 36 loaders the queue had stayed short.

| Change | Effect |
|---|---|
| Copies share one entry of the queue; those of ordered batches bypass it; expired batches and a former leader search nothing | The queue holds each batch once (`BulkTermPacingTest`) |
| A staged batch is repeated after 10 s, not 1 | Fewer copies of 300 kB |
| A search is divided among threads | 38,000 terms take 13 ms of CPU against a full window, and 2.7 ms against a quarter of it. One thread would limit this load to about 180 s |

None of these has run on 201 machines. Relays also changed every 6 to 8 s while the cluster was idle, often from a dedicated node to one with ranges. The likely cause was 2c143ebb, which replaced a relay
whose host withheld CPU time: that moves between hosts within seconds. It had no measured gain, and was reverted.

Our mistakes: no benchmark had ever offered the leader the batches of 200 loaders, and the script went on for two minutes after the load had failed. It now stops.

### The stall on one machine

`StagedTermBenchmark DIRECTORY 700 SECONDS` submits batches of 38,000 fingerprints and 256 spans through the real client, sockets and log. 5% of the terms recur in other batches.
700 in flight are 26 million terms, which is about what 201 nodes with 16 workers each can hold. Three nodes and the sender share one JVM of 6.2 GB, on six cores of a busy machine.
Three nodes have no dedicated voter, so the doubled window was forced by an edit. Ranges are of three alternating runs of 25 s; other rows are single runs.

| Build | Window, million terms | Million terms/s | Batches refused | Search, ms of CPU per batch |
|---|---|---|---|---|
| Without the three changes above | 17 | 0.16, with 3.8 GB live after 30 s | | 207 |
| With them | 17 | 4.4 to 4.9 | 31 to 33% | 12 |
| A filter per batch, 16 generations in place of 60, and matches removed by a merge | 19 | 6.9 | 28% | 8.3 |
| Also twice the bytes if voters are dedicated | 29 | 5.1 | 0 | 13.7 |
| Also 4 generations, evicted by batch, and no further search for a match (chosen) | 29 | 5.9 to 7.2 | 0 | 7 |

**The diagnosis holds**, and the leader's profile agrees: its time went to the binary searches that only a match needs, and a copy of an ordered batch matches in every term.
The window was also smaller than the terms that can be in flight. Each refusal repeats the batch's lookup and its staging on every storage node, which the benchmark does not charge.

The chosen build ordered all 430 million terms in 62 s, with 1.6 GB live in the whole process. An admission takes a mean of 2.3 ms on Raft's thread. 25 of 4,400 took 15 to 40 ms, perhaps for page faults.
A call to that thread took p99 18 to 37 ms, and at most 146. A search is still linear in the terms since its lookup, at about 0.3 ms per million.

| Other suspect | Evidence |
|---|---|
| Refused batches | About 720 of 3,200 were discarded, against none on 24 and 36 machines. Each election expires all lookups in flight, which could explain them all, but the counters do not tell the causes apart |
| `StagingQuorums` | 6,200 copies of terms show that replicas missed batches. One range without a quorum refuses a whole batch. If 61 disjoint groups have 5 random nodes with gaps, that has a probability of 11%, and with 14, 67%. A refusal opens no gap, so this should end by itself. Not changed |
| The elections | A former leader still held 1,570 batches five minutes later, and the last leader 9,800. There is no log of collections, so lack of heap remains a guess |
| Sessions after their loaders' end | Closing a session does not interrupt its workers. Each waits up to 60 s for a submission, and retries for another 60. That needs a stalled leader. Not changed |
| Deliveries to relays | **2.1 GB, where 27 MB of log and 13 relays explain 0.35.** About 18 MB of that log were terms whose staging had failed. A new relay fetches 256 entries of any size, and a push that arrives after its stream's timeout of 120 ms is dropped and fetched again. Which of the two it was is unknown. A load on 36 local nodes showed no such factor |

### Review of the steps that did not run

These are calculations from the code, apart from the last row. The changes since 0.3.0 were read along these paths, not in full.

| Step | At 201 nodes and 1,000 ranges |
|---|---|
| Receipts | Up to 750 per loader, or about 60 kB of a limit of 64 MiB. Only those of restricted users are signed. Loaders that have staged repeat them each second, up to 12 MB/s at the leader, as in 0.3.0 |
| Sealing, merging, publication | `LoadSealer` is unchanged. A node without clients does not throttle merges, and one without copies answers the announcement at once |
| Loaders on dedicated nodes | With as many loaders as nodes, each parses on its own node, the leader included. Admission at 4 million terms/s takes about one of its four cores |
| Text index | A storage node has 10.9 million triples, against 11.4 on 36 machines |
| Column coordinator | 100 reports/s, and one in flight per node |
| Filling copies | Up to 67 holders with 12 fetches each, and one thread per source. A source also answers requests that have timed out. The timeout for statements adapts; that for terms is a fixed minute, but they spread over all nodes |
| Snapshots | Paced whatever the query rate: 4,300 requests/s at a relay, and about 6,000 probes/s at a follower |
| Admission and forwarding | 6,000 connections are 30 per node, and one user alone is never windowed. A holder refuses beyond 256 queries. The script also sends clients to the leader and the relays, 1,000 queries/s each at the peak |
| Stages | 1,120 page requests at 33 nodes become 34,000, or 190 per node. They are charged 24 ms per node and query, so the guaranteed half core suffices for 20 such queries/s before their bytes. Writers buffer about 4 MB per thread |
| Loss of the leader or its zone | Relays become the new voters, and no storage node of the remaining ones is drained (`DedicatedVoterPolicyTest`, a model of 201 nodes). Storage nodes relay in place of the missing relays |

`simulate --nodes 201` reported for seed 0 that no node had synced an acknowledged commit. The checker was wrong: a reservation had held an early evaluation of an update,
a later one with the same key committed, and both got its timestamp. The checker looked for the statements of the early one. It now looks for those that were committed, and the seed passes.

## 201 machines, second run

**Question.** That of the first run, whose load stalled. The stall has since been reproduced and removed in a benchmark. Its other causes of doubt, refused batches and elections, need 201 loaders.

75d082ac, with six drivers of 8 cores, for 288 core-hours. The load took 257 s, against 197 for 0.3.0. There was no wrong answer among those checked, no failed request, and no election but that after the kill.
Analytic answers were not checked.

| p50; p99 of the worst 10 s, in ms | Queries | Commits | Two bare rounds | MB/s sent by all |
|---|---|---|---|---|
| Both, in the first 35 s after the load | 41.5; 680 | 272; 1,827 | 8.9; 36 | 8,891 |
| Each alone, after the copies had settled | 8.6; 46 | 50.7; 102 | 5.5; 21 and 5.9; 21 | 224 and 468 |
| Both | 12.9; 71 | 49.7; 126 | 6.2; 25 | 591 |
| The working day, at five sixths of its query and commit rates | 13.8; 97 | 60.2; 254 | 8.3; 63 | Over 9,000 |
| The whole working day while the leader's zone was killed | 23; 250 | 1,542/s, with a backlog; longest gap 881 | 8.5; 141 | 8,819 |

The peaks were 125,700 queries/s and 5,200 commits/s, both while copies filled. Analytic queries had a geometric mean of 550 ms alone and 911 in the working day, and took at most 2.8 s.
The day's load of 25 million triples, offered at 465,000/s, needed another 19 s after its input had ended.

- **Commits are the largest gap.** The leader's host handled 78,000 TCP segments/s, three times a relay's. A commit made 38 messages, and its 1.1 kB became 40 kB.
- **Large queries set the tail of short ones.** Each cost about 50 s of CPU time and 20,000 page requests, and the network's p99 more than doubled beside them.
- Copies first settled after about 150 s. They shrank and refilled in the working day, and at the peak their filling took a third of the nodes' CPU time.
- The load left most cores idle. Its terms took 190 s; hardly a batch was refused.

Our mistake: we ran the script several times in a row, to vary the warm-up. Twice, one driver and some 30 hosts passed the barrier of the previous run's collector and ran their step early.
That is why the working day lacks a sixth of its requests; the figures above omit that driver. It also cost 40 core-hours of waiting. The barrier now refuses such a host, and each step takes its own options.

## 12 billion triples on 48 machines

**Question.** Does the real size fit, and does its working day hold beside a whole nightly load? A node's replicas then exceed its page cache, and its disk leaves little for derived data.
How long do a repair, a backup and a restore take? One machine has neither the disk nor the memory for this, and no job on shared storage has run above 20 million triples.

### First attempt

c262dad3 loaded 6, 3 and 1.8 billion triples in 464, 229 and 154 s. The last 1.2 billion were refused, since one node lacked 13 MB of the 2.6 GB that merging them needs.
The next attempt halves that step. Nothing else was measured: we queued two runs of the script that the hosts began in different orders, and then lost the machines before fetching the results.
One step of queries and commits on the incomplete graph had reported three problems, which we never read. The attempt cost 385 core-hours, over half of them idle.

### Second attempt

bb983111 loaded 11.4 billion triples. The nodes have 8 cores, 32 GB and 23.8 GiB of disk, with `--text-index=false` and `--copy-dir` on a tmpfs.

| Measure | Result | Target at 12 billion |
|---|---|---|
| Loads of 6, 3, 1.8 and 0.6 billion triples | 570, 254, 192 and 64 s | |
| The last 0.6 billion | **Refused twice**, because one node lacked the 2.9 to 3 GB that the merge needed | |
| Stored per node, mean of all 48 | 18 GB | |
| Repair of a killed node, from its detection, with `repair-delay` | 173 s, beside queries and commits for about the first 120 | 5 minutes |
| Full backup of the idle cluster to SeaweedFS on 12 machines | 413 of 457 tasks after 170 s, then cancelled | 15 minutes |
| Restore | **Not run** | 30 minutes |
| The working day with a nightly load | **Not run** | Queries 15; 75 ms, and 600,000 triples/s |

The repair was the cluster's first workload, so it had no read copies. It served 4,000 queries/s at 34; 1,925 ms, and 1,993 commits/s at 369; 8,028 ms.
Analytic queries had a geometric mean of 8.5 s, and three exceeded 60 s. **Those answers are unverified**: the drivers expected the whole graph, and reported 257,006 differences.

The last 0.6 billion were refused twice, on different nodes.
We had misread the first refusal: the check fails as soon as the need passes the free space, so the shortfall is always a few MB. **Half the step needed more, 2.9 GB**, where the mean node stages about 0.5.
Meanwhile the dedicated nodes were receiving ranges for lack of disk space, and the leader handed over once. Minutes later, six sampled nodes had 5.6 to 7.6 GiB free.
Uneven staging and the files of moved ranges are the suspects; neither was isolated. We should have chosen a complete graph of 10 billion.

The script then skipped the working day, but ran the repair. Its drivers expected 12 billion triples, and reported 257,006 wrong answers. The printed ones lack rows or differ in a top 10, as absent subjects would cause.
One is an acknowledged revision that the final state lacks, which a conditional update of an absent protein would cause. That run therefore shows nothing about correctness, either way.

## 200 machines, final run

**Question.** Which targets does 0.4.0 meet at the full rates? Spare relays, the smaller exchanges, the slower fills and the overlapped admission of terms have not run at this size.

3eb8e120 with `--mix fixed`, 2 billion triples and six drivers. A latency is that of the worst driver: p50; p99 of the worst 10 s, in ms. No request failed, and no checked answer was wrong.

The last column is the network's floor: two rounds of bare TCP messages
during the same step, on the median machine, with the p99 of the whole step. On the idle cluster it was 7.7; 26.

| Step | Seconds | Queries | Target | Commits | Target | Network |
|---|---|---|---|---|---|---|
| 4,000 queries/s and 2,000 commits/s, just after the load | 125 | 20.4; 700 | | 64.8; 5,702 | | 8.3; 33 |
| Queries alone, while 18 nodes filled [read copies](../docs/read-copies.md) | 20 | **16.9; 66** | 10; 40 | | | 8.4; 32 |
| Commits alone | 12 | | | 49.7; 151 | | 7.8; 27 |
| Both, while 5 nodes filled them | 20 | 12.5; 50 | | 44.3; 92 | | 7.4; 26 |
| The working day, with 1,998 commits/s | 60 | **13.1; 72** | 12; 60 | **59.4; 963** | 25; 75 | 8.6; 45 |
| The same while the leader's zone is killed | 30 | 15.9; 238 | | 1,488/s, with a growing backlog | | 8.2; 58 |

| Measure | Result | Target |
|---|---|---|
| Load of 2 billion triples | 163 s | 197 s, as in 0.3.0 |
| Read copies settled after that load | **About 4 minutes** | 2 minutes |
| Load of 35 million triples in the working day, until its commit | **369,000 triples/s** | 465,000, the rate of its input |
| Analytic queries, geometric mean: alone, in their first 25 s; in the working day | **1,034**; 821 ms | 500 ms; 1 s |
| The slowest analytic query of the working day | 2.3 s | 15 s |
| Peak queries/s of 4,800 clients, while 66 nodes filled copies | **117,300** | 200,000 |
| Peak commits/s of 2,400 clients | 13,200 | 10,000 |
| Longest gap between commits when the leader's zone is killed | 809 ms | 1 s |

Against the second run, the load fell from 257 to 163 s, and the peak of commits rose from 5,200 to 13,200/s.
Two bare rounds took 7.4 to 8.6 ms, against 5.5 to 8.3. Both are single runs with many changes between them, so no gain can be attributed to one change.

- **Commit latency did not improve in the working day.** Its means were 4.6 ms for the lookup and 45 for the submission, of which replication took 12 and delivery 25. No hop has been removed.
  The worst 10 s had a p99 of 963 ms, with no gap above 120 ms. 150 clients fall behind once the mean exceeds 75 ms, so that is probably their backlog; what slowed them was not isolated.
- With a zone down, delivery took 60 ms and the submission 88, which those clients cannot sustain. Each quorum then needs both of its remaining replicas.
- **Slower fills cost time.** Copies took about four minutes to settle, against 150 s, and `background` had 27% of the nodes' CPU time in the first two. Queries alone were measured before that ended.
- At the peak, 66 nodes were filling copies, the nodes sent 10 GB/s, and a query made 3.4 read calls in place of 1.3. The settled peak is still unmeasured.
- Analytic queries alone took 1,034 ms, against 550. They were the first large queries of these processes, and the compilers took 18 cores; that is a likely cause, not a shown one.

## Built, and not merged into 0.4.0

These were ready too late for an independent fault test, and are not in the repository.

| Change | Measured |
|---|---|
| Relays also serve snapshots while a zone is down; cheaper acknowledgements at the leader | 201 simulated nodes with a zone down, one seed: commit p50 65 to 57 ms, but snapshots 11 to 14.5 ms |
| Timeouts count from a request's arrival, and refusals need no handler thread | Worst overrun 2.1 to 5.7 s before, 1.2 to 2.2 s after; three alternating runs |
| A new holder of a column fills from a finished one | Not timed here |
| A background step is credited for its own duration | Without it, the sources of read copies get 0.4 of their 0.5 cores |

A user with a prefix grant costs 5.5 to 7.5% more CPU time per query than an unrestricted one, in three runs on three nodes. Sorting causes most of that.
