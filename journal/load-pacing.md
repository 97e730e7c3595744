# The pace of a load, and its spread over the nodes

## Problem

On 48 machines, a night of 600 million triples took 661 s beside the working day, with half of the cores idle. Requests missed their target of 20 ms with or without the load,
so every node held it at its share of the guaranteed rate. That share was fixed by loader: the last two got 150,000 triples/s together after 18 had finished,
and a replacement's one reading session got an eighth. Without traffic, parsing left 43% of the cores idle, and ended with the node that had the most sessions.

## When a load yields

| Signal | Verdict |
|---|---|
| More than 1% of the requests miss the target | Before. It says nothing about the cause |
| A guarantee per core | Not built. The night needs 20,000 triples/s per core, which is about the rate that [ruined latency on 201 machines](bulk-load.md#what-went-wrong) |
| Idle CPU time | Not built. Commits wait behind term batches in the log and on the apply loop, however many cores are idle |
| The p90 or the p99 exceeds its value without the load by 30% | Chosen |

Each node tracks both quantiles by stochastic approximation, with two counters per quantile. A load's own budget grows by a tenth per 200 ms and falls by 15% while either is exceeded.
The baseline also learns while the load is back at its guarantee. Otherwise traffic that begins after the load would count as its delay forever.

A throttled node now collects terms for up to half of the scheduler's backlog. Each request to the lexicon sends messages to all nodes, and a message costs 215 µs on those machines.

## Spreading

| Change | Reason |
|---|---|
| Joined loaders begin at evenly spaced nodes, and each uses three times its share | With random choices of two or three nodes each, some nodes had no session and others three. A loader with a slow node could not give its parts to others. Since [the shuffle](load-shuffle.md), more sessions make no more segments |
| With about one loader per node, a loader fills its endpoint's session first | The input is 148 bytes per triple, and all messages between nodes 53. An even division would send two thirds of it through the network |
| A loader whose endpoint does not parse uses nine other nodes evenly | At first it filled one, beside that node's own loader. At 12 billion triples, 7 of 42 endpoints counted as slow, and two nodes ran out of space while the median had 5 GB free. That this was the cause is inferred, not measured |
| A node whose runs exceed a quarter of its free space gets no parts while another of the loader's nodes has 5% more free | A fast node otherwise fills the space that its staged segments need |
| A loader raises the capacity of its pipe to 1 MiB | At 64 KiB the two processes woke each other every 440 triples. From `generate` to a reader that does nothing else: 326 and 366 MB/s with 11,000 waits, then 406 and 431 with 1,600 |
| A session's parts in flight are its share of the node's workers | A longer queue on a slow node is only a longer tail |
| Five workers per core in place of two, and 192 parts per loader in place of 64 | At full size a part took about 0.6 s, of which 40 ms were CPU time. The rest is four steps in the lexicon, each of which waits for the slowest of 42 nodes |

## Compaction after a night

A night adds 5%, and a quiet partition was rewritten at 1/32, so each night rewrote half of the store. Rows of loads now count only toward the limit of 1/8, which is every third night.
The price is up to two more runs without filters, and so two more seeks, in the partitions that all nights touch.

## At full size, and what remains

[The next entry](load-costs.md) replaces the preference for the endpoint and the avoidance of slow nodes, and diagnoses the last row.

Beside the working day on 48 machines, the night of 600 million took 143 s, in one run: 82 s of parsing, 22 s in which no load thread worked, 31 s of the shuffle, and the commit.
The p99 of queries was 120 to 160 ms during parsing, and 55 to 75 ms afterwards.

| Problem | Next step |
|---|---|
| The 22 s, and 14 s in the first load | Probably the splits and the scatter, which begin when the last loader has sorted. Announce the samples at half of the input, so that they overlap parsing |
| Parsing doubles the p99 | Not diagnosed. A node sees only the requests that it receives, while its term batches delay those of all nodes, and the text index is paced apart. Record each node's baseline and budget first |
| A loader avoids the nodes that were slow when it began | 7 of 42 nodes parsed nothing. Parts already follow a node's speed, but the shuffle would wait for a slow node's pages. Measure both |
| One load of 1 billion took 93 s, against 63 s with 0.5.0 on the same machines | Not diagnosed. That build was the first there to [search terms once](load-shuffle.md#searching-a-new-term-once). It also grew its heap on demand, and warmed up during the first 20 s. Parsing then used about 90 cores for half a minute, and 13% more term bytes were staged, with 435 discards per second. Count the refusals of staged terms: five workers per core may exceed a lagging replica's limit, and refused terms end in the log at a limited rate |
