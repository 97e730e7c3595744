# The lexicon

## Problem

Every term that is neither inline nor templated needs exactly one 64-bit ID, although twenty loaders
and thousands of commits race to create it, and although nodes crash. ID to term is on the result
path of every query. Term to ID is on the path of every load and runs on the thread that applies
commits. At production size a node holds some 200 million terms, more than its memory.

## How earlier stores did it

| Store | Mechanism | Cost |
|---|---|---|
| 4store | The ID is a 64-bit hash | Collisions go unnoticed: 39% likely at 3 billion terms |
| Halyard, Oxigraph, AllegroGraph | The ID is a hash of 12 to 20 bytes | Wide, incompressible keys in every index |
| Rya | Whole strings in the keys | Each string is repeated per statement and order |
| Blazegraph | One owner per key range runs get-or-create; the reverse index is written later | A crash leaves a forward entry alone, so every writer repeats the reverse insert |
| Virtuoso | Two tables with reverse indexes, IDs from sequences | An exclusive lock per insert |
| Jena TDB2 | A hash leads to a file offset | One writer |
| QLever | A sorted vocabulary | New terms wait for a rebuild |
| Dgraph | Leased ID blocks and a map private to the loader | Two loaders give one term two IDs |

Ours keeps Blazegraph's single owner and batches, and differs in three ways. The owner is a position
in the replicated log, not a process, so every replica mints the same IDs and any of them answers.
A shard is only a sequence of terms and the ID is the index in it, so there is no second direction
to fall out of step: the hash table is derived data in the same file. And bytes are always compared,
so a hash collision costs time, never identity.

## Options for the node-local store

| Option | Why not |
|---|---|
| RocksDB | The design's prototype measured 0.3M inserts/s and 0.14-0.3M reads/s, a tenth of a mapped term log |
| A term log with one mutable, mapped hash table per shard (that prototype) | Not built. Random writes dirty the whole table, so each checkpoint rewrites it; growing it stalls the apply thread; a crash leaves it torn; and 256 shards mean 512 files to sync |
| Blocks compressed with zstd or LZ4 | Not built. A query wants one term of a block, and would decompress kilobytes for 80 bytes |
| **Immutable segments, merged in tiers** | Chosen |

New terms go to a small heap table per shard. A checkpoint writes all shards to one file, with an
address array and a hash table of 4-byte slots per shard: 10 bytes per term. All writes are
sequential, the largest rehash is that of 1/256 of a memtable, a restart reads only footers, and
pages are checksummed when first read. The price is that a new term probes every segment, so merges
keep their number logarithmic (3 for 4.4M terms), and lookups run in groups of 32 that first touch
their slots, to overlap the cache misses.

Each term is compressed by itself with a 255-symbol table (FSST), trained per segment.

## Measurements

4.4M terms of the generated 20M-triple graph, 77.9 bytes on average; one thread; uniformly random
IDs in batches of 1,000; an 8-core EPYC VM on which a cache miss costs about 170 ns. Three alternating
runs, whose speed drifted by 40% together.

| Variant | Bytes per term, with indexes | ID to term, M/s |
|---|---|---|
| One symbol table (7d40e55) | 50.1 | 1.78, 1.74, 2.63 |
| Tables for IRIs and for literals; prefetch of a term's last byte; no bounds check per code | 44.4 | 2.46, 2.48, 3.47 |
| Also a separate loop for the address prefetch (f0f7655, kept) | 44.4 | 2.07, 3.63, 2.76 |
| Also files written in 2 MiB pieces, which the kernel maps as huge pages | 44.4 | 2.55, 3.98, 2.89 |

Single lookups reach 0.9-1.2M/s. Term to ID runs at 1.3-2.6M/s for hits and 1.9-3.1M/s for misses.
The roofline for ID to term is two dependent misses, 340 ns or 2.9M/s unbatched; batching should
hide most of that, but the prefetch loops still take 58% of the time, probably in page walks.

The separate prefetch loop is within the noise. Huge pages gained 5-23% and were dropped: writing
256 MiB took 1.3 s in 2 MiB pieces and 0.08 s in 256 KiB pieces (one run each), and a load writes
each term several times. They would be worth trying again for the largest merges only.

A ratio of 2.3 is modest because a third of the terms are random UUIDs, and the tables are small.

## Larger than memory

The first layout collapsed once it outgrew the page cache. `MADV_RANDOM` alone (see [page-cache.md](page-cache.md)) kept
it working, but interning 40M IRIs still fell from 0.82 to 0.16-0.24M terms/s: a new term read a page of the hash table
of every segment, and a term's address, its bytes and the checksums of their two pages were in four places.

The first layout, described above, therefore changed in two ways. A Bloom filter per run shrinks what interning needs in memory
from 6 to 1.8 bytes per term. And terms are in small blocks that carry their own lengths and checksum, so that the
address array shrinks from 4 bytes per term to 1, and reading a term is one disk read.

`LexiconBenchmark 64000000 1000000` (1.7 GiB) with about 1 GiB of page cache, on a 2-core EPYC VM with 8 MiB of
read-ahead; one run each.

| | Before | After (f2c1ab4) |
|---|---|---|
| Interning, M terms/s per 8M terms | 0.93, 0.80, 0.76, 0.77, 0.58, 0.65, then under 8M terms in 290 s; stopped | 0.72, 0.65, 0.69, 0.73, 0.68, 0.37, 0.58, 0.58 |
| ID to term per second: alone; in batches of 1,000 | | 18,000; 47,000 |
| Term to ID | | 14,000; 32,000 |
| Absent term | | 479,000; 756,000 |

With everything cached (8M terms, the same VM, batches of 1,000, M terms/s; the last row is one run, beside which the
first row's build gave 2.2, 0.53 and 1.2):

| Variant | Bytes per term | ID to term | Term to ID | Absent |
|---|---|---|---|---|
| Pages verified once, no filter | 27.9 | 2.9, 3.1, 2.7 | 0.66, 0.69, 0.68 | 1.2, 1.3, 1.3 |
| Blocks of 8, verified on every read, with filters (0741e51) | 27.8 | 1.6, 1.6, 2.0 | 0.48, 0.50, 0.54 | 1.4, 1.6, 1.5 |
| Also filters on the heap, and batches probed shard by shard (a27eb8d) | 27.8 | 1.8, 1.9, 1.6 | 0.52, 0.52, 0.51 | 1.9, 1.8, 1.8 |
| Also blocks of 4 (kept) | 28.8 | 2.7 | 0.57 | 1.8 |

The guess that the lines of a larger block come free with its page was wrong. The two changes of the third row were not
measured apart, and the filters' share of a working day's profile did not visibly fall with the heap copies.

Merges took 6% of a node's CPU samples, more than half of it to encode terms again: a 4% gain on a sample of 800 terms
was enough to replace a symbol table, so noise replaced them often. With a threshold of 12%, all background work of the
lexicon fell from 7.2% of the samples to about 2%. Memory runs now reuse the arrays of flushed ones, to spare young
collections their copying; the effect on pauses was not measured alone.

## Terms minted by commits

After 4.2 million commits a node's lexicon took 647 MB against 40 MB fresh, and the suspicion was overhead from small
batches. There is none: merges give those terms the same layout and tables as loaded ones. Each commit of the workload
adds four terms on average, two UUID IRIs and two sentences. 3.74 million commits grew a lexicon by 477 MB, which is 128
bytes per commit and 32 per term, against 40 per loaded term. Only collecting IDs could return that space, and cached
IDs must never go stale.

## What went wrong

The first version built the manifest from the shards as readers saw them. A shard that was dropped
after checkpoint N began was then missing from the manifest that N wrote, although the write-ahead
log might not yet hold the record that caused the drop. Replay would have minted wrong IDs into the
empty shard. One of 20 seeds of the crash test found it. The store now keeps a second table of
durable runs, to which a drop applies only at its own checkpoint.
