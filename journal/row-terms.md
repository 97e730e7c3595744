# Terms travel with rows

## Problem

The lexicon is partitioned by hash, so the terms of one result lie in nearly all replica groups. With 16
groups, decoding cost about 3.5 of a query's 11 messages and one more round, although each gateway cached
terms. A gateway sees only its share of the queries, and a round is saved only if every term hits, so
that cache gets worse as the cluster grows.

## Options

| Option | Verdict |
|---|---|
| A larger cache on each gateway | Every node needs the whole working set, and warms it alone |
| A lazy copy of the whole lexicon on each node | It works for small stores, but would be 120 GB per node at 12 billion triples |
| Store the terms in the SPO segments | A second durable copy on the paths of loads and commits |
| Each node caches the terms of its own SPO rows, and attaches them to replies | Chosen. The caches partition the terms, so their total grows with the cluster, and no write path changes |

Only the last was built. It saved 3.3 messages and 0.6 rounds per query, and raised the rate by a fifth
([remote-reads.md](remote-reads.md#counting-rounds-and-messages)).

A reply carries the literals of its rows, and the IRIs that the plan marks as results. A replica never waits
for a term: it leaves out what it lacks, and fetches that within a second. While the cache has room it
also reads ahead through its ranges. A node that no query reads fetches nothing.

## Mistakes

- The first index had buckets of 8 slots, which lose some entries long before the cache is full, and one
  lost term in a hundred costs most queries their round. Linear probing over 32 slots lost 0.2% at a load
  of 0.7, so reading ahead stops at 0.6.
- The loader first ran at background priority while it took the cache's locks, which the network thread
  also needs. It now runs at normal priority, half of the time.
- Queries over one kind of entity kept sending one message for one term. Many of those IRIs have a
  template of their own. Template indexes are dense, so a miss now fetches up to 255 earlier ones too.
  Together with terms on POS replies, that cut the lexicon messages of a cold cluster at 20 queries/s per
  node from 0.34 to 0.22 per query. Its p99 did not improve (49 ms before and 53 ms after, one run each).

## Limits

This describes the first cache, which [a compressed one](small-budgets.md) has replaced.
At an assumed 80 bytes per entry the cache holds 0.8 million terms per GB of `--memory`. With 750 million
rows per node it therefore holds only the terms in use, and a query on cold subjects still pays the round.
That size was not measured. A ring buffer in a mapped
file would hold several times as many, but its writeback would compete with the fsyncs of commits.
