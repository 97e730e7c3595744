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
