# Bulk loads

## Problem

A load of 600 million triples from 20 loaders must be one atomic commit, survive the death of any
node, use a fixed amount of memory and leave queries alone. The target is three times Virtuoso's
rate with three replicas on the same 16 cores: about 2M triples/s, or 8 us of CPU per triple.

## Roofline

Per triple of the generated graph (140 bytes, 0.22 new terms), with three replicas. The estimate was
made before writing code. The measurement is one profile of a warm node (4.1M triples/s for the
cluster, on 16 cores of a busy 32-core VM), times three nodes.

| Stage | Estimate, ns | Measured, ns |
|---|---|---|
| Loader: read, count lines, send; node: receive | 100 | 350 |
| Parse, deduplicate, look up | 300 | 500 |
| Intern on three replicas, flush and merge the lexicon | 900 | 400 |
| Sort three orders, write runs | 150 | 170 |
| Merge runs and encode | 250 | 140 |
| Merge on three replicas | 350 | 430 |
| Compiler, collector, network, rest | | 600 |
| Total | 2,050 | 2,600 |

The split of the background threads between the lexicon and the replicas' merge is approximate. No
stage dominates. I expected the parser to matter; alone it runs at 5-8M triples/s per core.

The first load on new processes is much slower than the second: 10.4 s against 4.8 s for 20M triples.
I guessed that threads spent it in unoptimized code, but that was under a tenth. The compilers
themselves take about 11 s of CPU per node, spread over 1,600 methods with none above 4%. Fewer
parser threads (6 instead of 16 on 8 cores: 19.3, 19.9, 21.2 s against 22.6, 17.3, 20.1 s) and normal
instead of low thread priority (26.8, 18.3, 16.5 s) made no difference beyond the noise.

## Decisions

**Sort on the parsing nodes, stage at the end.** Staging each part at once would need no run files
and would lose only one part with a node. It was not built, because new IDs ascend over time: samples
of the first parts say nothing about where later keys go, so one range would get most of the load.
It would also make a segment per part and range, millions in a large cluster.

**No state that must survive.** A session's runs are unsynced scratch files, and any failed request
discards the session; the loader reads its input again and sends the missing parts. That makes
partial requests harmless without any deduplication, and costs a spool for pipes. The loaders of
one load meet on one node, but each repeats its whole state every second, so the next node takes
over with no hand-over. Parsing needs no load ID, so a load is open in the log only while it stages.

**One counting sort per column.** A run's IDs are replaced by their ranks, so a row has 16 bytes and
a column is one digit. Three passes give SPO, and one more stable pass each gives OSP and POS. All
three orders, with their encoding, cost 170 ns per triple; the design's prototype measured 83 ns per
order for a radix sort of three longs, without encoding.

**The loader counts lines.** Each part carries the number of its first line, so a node's error is
complete and skipped lines need no reordering. It costs about a tenth of the loader's CPU once
compiled, and as much again while it is not.

**Requests to the lexicon grow with the cluster.** On 48 machines, a request per megabyte of input
gave messages of 100 terms and 1.1M triples/s. Workers now resolve a whole part at once and combine
their requests, up to 1,000 terms per node.

**Terms are staged on their replicas, not carried in the log.** Three nodes and both drivers on one
8-core VM, 10M triples beside 300 commits/s, three alternating runs; `TermMinter`'s staging threshold
selects the variant.

| Terms | Load, s | Commit p50, ms | Log size, MB |
|---|---|---|---|
| Staged | 16.9, 16.0, 17.2 | 489, 553, 1,131 | 7, 7, 8 |
| In the log | 15.0, 16.5, 17.0 | 3,113, 3,916, 3,899, and some never sent | 211, 214, 207 |

The load rate is the same, but commits fare far worse behind terms in the log.

**Few term batches in flight.** Half a second was still terrible. I had assumed that low thread
priority protects commits, but they wait in the log's order, behind a batch from each of 48 workers.
Same set-up, with newer thread scheduling:

| Batches in flight per node | Load, s | Commit p50, ms | Commit p99, ms |
|---|---|---|---|
| Unlimited | 13.3, 13.9, 14.1 | 360, 324, 442 | 795, 819, 1,028 |
| 4 | 14.1, 13.9, 16.1 | 87, 91, 120 | 324, 317, 481 |
| 2 | 16.3, 14.4, 14.7 | 51, 35, 44 | 305, 190, 315 |

Without a load, p50 was 5 ms and p99 18 ms. A node now allows 2 while it serves clients and 64
otherwise. The rest of the gap is a machine that the load saturates below its guaranteed rate.

## A load of 100 million triples

It ran at 2.4 times Virtuoso's rate, not 3, and used 11.5 of 16 cores. A profile of 50 million triples on 8 cores: lexicon
searches 20%, merging staged segments on the replicas 13%, writing lexicon segments 13%, the compilers 12%, sorting 7%.

| Change | Effect |
|---|---|
| The replicas merged staged segments with 2 threads each. A node that serves no clients now uses all background threads but one | Removes the idle phase before publication; cannot show on 8 cores |
| A new term was searched in every run five times: by the loader's node before and after minting, and by each replica. The first search now tells the others where to start | Searches fell from 20% to 14% of the profile, and CPU time from 372 to 350 s; one run each |
| Each loader opened up to 16 sessions, and each session stages a file per range. A loader now opens its share of the nodes, and small nodes have 16 parser threads | 48 loaders on 48 machines, 200 million triples: 61 s before, 43 s after, one run each, with other changes in between |

I expected 8 s from the first change. On 16 idle cores, the three together gave 48.1 s (45.7-50.3) against 50.4 s (47.1-52.0) in an
earlier series, and other changes had added work in between, such as checksums on every read. The ratio is still 2.5.

Thread times of a later run on a busy machine show why. Merging now fills the cores, but parsing, three quarters of the time, uses 10 to 11.
By its rate, a worker waits about 0.4 s for each batch of terms. That points to queueing behind three serial stages of each replica, not to
too few batches in flight: the apply loop (30-50% busy), the write-ahead log's writer (10-40%) and the lexicon's one flushing thread (50-60%). Even with
all cores busy the load would take 37 s, so reaching 3 times needs less CPU time too.

Not built: flushing lexicon shards in parallel; merging once and copying the result to the other replicas, which would save about 9%; a branch-free symbol encoder,
estimated at 3%.

## What went wrong

- A Zstandard file of several frames that was cut off in its last one loaded without an error.
  zstd-jni reports success if any frame ended within its last read. The input now delivers its last
  byte in a read of its own, and a test truncates all four formats at every byte of a second stream.
- The JSON-LD processor drops statements with a sloppy IRI and only logs it. Its validation is off,
  and ours reports errors.
- JDK 25 stops XML parsing after 2,500 entity references, which an ontology that abbreviates its
  namespaces exceeds at once. Limits set on one reader leak to all readers of its factory.
- The throttle's first floor, 150,000 triples/s per node, assumed that a load spreads over the nodes.
  An upload to `/data` uses one node, and ran at 111,000 triples/s beside queries. It also waited
  for the lexicon after every megabyte. The floor is now 500,000, and uploads use up to 8 threads.
  On 201 machines the same per-node floor let a load run at 5M triples/s and ruin query latency, so
  the loader now tells each node among how many sessions the floor is divided.
- A node that is cut off from the cluster still answers the loader, which waited for minutes and then
  chose it again. Nodes now report it, and a failed node is the last choice.
- With fixed size limits, a 16 MB literal ended a node of 512 MB and a 23 MB JSON-LD document one of
  1 GB, and the loader then sent it to the next node. The limits now follow the heap.
- A test run occasionally hung: two parser threads were the first to use Jena, whose class
  initializers then deadlock. A node now initializes it before it serves loads.
- Saving sample files with other line ends, a byte order mark, or other names found no misreading.
  It did show that `--replace` with the empty file of a failed export emptied the graph; that is refused.

## Not done

One RDF/XML or JSON-LD file is parsed by one core.
