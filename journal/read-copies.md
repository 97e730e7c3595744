# Read copies

## Problem

On 48 machines with 500 million triples (cf78d3c, 2 ms round trip), a query made 3.96 sequential rounds of reads. At
4,000 queries/s beside 2,000 commits/s its p50 was 31 ms and its p99 76 ms, while an empty request took 2.7 and 10. All figures
here are single runs.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who decides | Each node, from its own sampled lookups | Non-voting replicas in the range map: term batches and loads waited for them, and the balancer never rested |
| Where statements go | A second store with its own loop, without a write-ahead log | The replica's store: a slow copy would delay acknowledgements |
| Lexicon | The replicas' files as they are, and a cache of the log's recent terms | Interning the terms again, which repairs do at 21 MiB/s |
| Restart | Delete the copies | Keeping them needs proof that they belong to the current history, which `recover` and a restore can replace. Not built |
| Loads | Fetch sealed rows before the publication, which waits at most twice as long as staging took | Publishing at once: every query then returns to the replicas until the rows have arrived. So a load does wait for copies, but for a bounded time |

With complete copies and no commits (9038760), a query made no read round: p50 6.2 ms, p99 18. With the statements but not
the lexicon copied, it was 11.3 and 38.

## What went wrong

- **Copies stopped serving when commits paused.** Their watermark followed the log position, and records that change no
  statement leave the snapshot behind that. A closed loop on 24 machines got 17,000 queries/s, and 45,000 after the fix.
- **Lexicon files were fetched at the fill rate for ever.** A merge on a replica makes a large file with a few new terms. During a
  load of 300,000 triples/s each node received 35 to 100 MB/s. Files of shards that are already copied now have a slower pacer.
- **Filling encoded every row again**, at 30 MB/s on the same thread that served lexicon files, and chunks that arrived in random
  order shared partitions and were compacted. 2.6 GB took 110 s. Transfers now carry stored blocks, and a chunk gets its own
  partition: 8.5 GB took 150 s. Moves and repairs use the same transfer.
- **The first lookups made a whole order look demanded**, because they were shared among all chunks of its first measurement.
- **Planning ran on the loop that queries wait for**, over 20 ms every second with 1,000 chunks.
- **Log voters served fills and parsed loads.** The leader sent up to 53 MB/s, and snapshots took twice as long.
- **A load lies on few replicas**, and 47 nodes asked them for it at once, so two thirds of its chunks arrived after the publication.
  One member of each cell now fetches a chunk and passes it on.
- **The copies did not fit the page cache.** 11 GB of files had 9 GB beside a heap that had grown to its 6.2 GB maximum: 1,000 major
  faults a second, and prefetch calls took a quarter of each query. A large heap now has a soft limit of 60% and returns what it does not use.
  It stayed at 3.7 GB through the working day.
- **The head start was a sixth of the time since the load's first log record**, which follows its parsing. A load of 48 million triples got 4 s
  for 400 MB. Query p99 was 28 ms in most 10 s windows of the working day, and 130 ms in those with a publication.
  With twice the staging time and half the rate, over 99.9% of queries made no remote read.
