# Keeping short requests out of the queues of bulk work

## Problem

At full size, the query p99 was 141 to 200 ms while a night was parsed, against 47 to 66 afterwards, with 30% of the cores idle. Two bare round trips took 8.5; 49 ms (p50; p99) against 5.2; 14.

## Queues inside a node

Reading the methods of that run showed three shared queues. They were removed together.

| Queue | Who waited |
|---|---|
| The bulk connections and their one thread | 4.7% of the short queries, for a text search, and 2.2%, for over 256 terms. These are now `LONG_READ` calls on the interactive connections |
| The 8 `io` threads | Those term lookups, and the log's disk work, behind a load's term lookups |
| The cores | Everything: `io` had 1.1 cores per node of a load's work at the highest priority, and the bulk thread and ZGC's workers 0.6 |

## Queues between machines

`benchmarks/network/BulkInterference.java` (as of f041ff88) ran on 10 otherwise idle machines, in shuffled slices of 1.5 s. Bulk data came in bursts of 6 MB. Figures are of the median machine.

| Beside the probes | MB/s | Round trip p50; p90; p99, ms |
|---|---|---|
| Nothing | | 1.4; 2.2; 7 |
| Cores two thirds busy, at nice 0; at nice 15; with `SCHED_IDLE` | | 1.9; 6.8; 13 and 1.8; 6.5; 13 and 3.1; 7.7; 13 |
| Bursts to all peers | 100 | 1.6; 6.1; **52** |
| The same, paced at 150 MB/s | 101 | 1.5; 3.8; **93** |
| As much as possible | 341 | 21; 49; 87 |
| The same with send buffers of 128 KiB, so 1.1 MB in flight | 256 | 3.2; 6.3; **14** |

We had expected pacing to be the remedy, and `SCHED_IDLE` to help. Neither does. Our reading: the p99 is the queue of a receiver whose host is slow for the moment, which an open-loop rate keeps filling. Only a bound on the bytes in flight holds at any speed.

## Design

| Option | Verdict |
|---|---|
| Small send buffers | A socket needs two segments, or it waits for delayed acknowledgements. With 47 peers that is still 6 MB |
| Polling the kernel's unacknowledged bytes | Needs the descriptor of a JDK socket, and a timer |
| Acknowledgements as frames | They would wait behind a large frame that itself waits for one |
| Chunks and acknowledgements below the frames | Chosen: `BulkStream`, between two nodes that both support cluster version 6 |

- `BulkWindow` gives all connections of a node 1 MiB, in turn. A chunk that is 15 ms late no longer counts, so a paused peer stalls only its own connection.
- Each connection's own window shrinks while its round trips are 5 ms above their minimum, to 2.5 MiB divided by the number of peers. That bounds the queue at a slow receiver.
- While neither a node nor any peer that sends to it has clients, it sends without these limits, and requests no acknowledgements.

One sender with 40 calls of 400 KB in flight, on a loopback interface limited to 340 MB/s, with 2 ms added to each round trip. Three alternating runs of 2 s:

| Peers | Without: MB/s; ping p50; p99, ms | With the window |
|---|---|---|
| 40 | 337; 27; 35 to 37 | 330 to 334; 3.3; 5 to 8 |
| 1 | 336; 4.3; 6 to 15 | 297 to 305; 3.0; 5 |

So the exchanges of long queries no longer need their limit of 62 MB/s.

## At full size

One run each through HAProxy, p50; p99 of the worst 10 s in ms. The hosts withheld 6%, 3% and 3% of the median machine's demand.

| Build | Queries in the working day | Two bare round trips while the night is parsed, p99 |
|---|---|---|
| f23e3c3e, 12 billion | 20; 200 | 33 to 51 |
| c4fd8ed8, 10 billion: separate queues inside the node | 14; 98 | 23 to 39 |
| 2a98c031, 12 billion: also this window | **13; 60** | 18 to 30 |

The last step is not the window's alone. That build also has [shorter stalls of the JVM](jvm-options.md#stalls-beside-large-joins) and fewer read rounds, and its loaders compress their text.
In the second run, both peaks of the p99, at 130 and 160 ms, fell in the seconds in which the machines sent most, which was mainly that text.

## What remains

- The constants come from 10 machines and from the model. The current `BulkInterference` compares windows and buffer sizes with 40 connections per machine, and has not run on separate machines.
- Bodies of HTTP requests and responses, such as a loader's parts or a large result, are outside the window.
- A small bulk request waits behind a large frame to the same peer. Chunks could carry a frame's ID, and interleave.
- `LONG_READ` calls are not hedged, although the terms of a result take a replica only 0.2 ms. `ShardedRead` could judge a batch by its part per node.
- A node without clients still sets its background work no budget, however busy its peers are. `BulkWindow` has the signal for that.
