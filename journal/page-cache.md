# More data than memory

## Problem

With 350 million triples and 4 GiB of page cache, queries fell to 178 a second. The disk's read-ahead was
8 MiB, so a lookup of one block read a whole segment file, or 8 MiB of the lexicon, and evicted as much.
Lowering `read_ahead_kb` cured it, but needs root and an operator who knows.

## Setting

One node with `--memory 4g` and the driver on an 8-core AMD EPYC virtual machine (Linux 7.3, ext4). It held 750
million triples in about 16 GiB, with 1.07 runs per partition. A file in tmpfs took all memory but 7.5 GiB of page cache. Each
variant is one run after a restart with an empty cache: a parallel scan of all 750 million SPO rows, 30 to 70 s
of warm-up, then 20 s of 100 closed-loop clients. The variants were temporary switches in one build.

| Mapping | Explicit prefetch | `read_ahead_kb` | Cold scan, s | Queries/s | p99, ms | KiB read per query |
|---|---|---|---|---|---|---|
| Ordinary (before) | no | 8192 | 6.3 | 32 | 12,517 | over 50,000 |
| `MADV_RANDOM` | no | 8192 | 24.8 | 3,569 | 83 | 29 |
| `MADV_RANDOM` | yes | 8192 | 6.0 | 5,362 | 50 | 28 |
| Ordinary | yes | 4 | 5.9 | 5,894 | 42 | 21 |

A cached scan takes 2.3 to 2.9 s. `MADV_RANDOM` alone, the plan until then, would have made cold scans four times
slower.

## Prefetching

Scans request a window that grows from 32 to 512 blocks with `MADV_WILLNEED`. Batches of prefixes and of terms
request their blocks before they read the first. Requests are cut into 128 KiB, because Linux shortens a longer one
on a device with a small read-ahead.

A system call per block would about double the cost of a cached lookup. So a thread samples the process's
`getrusage` counters every 50 ms, and readers prefetch only for half a second after a sample with 16 page reads or
more. The first version reacted to any read. That was too eager: a node whose data fitted in memory still read 8 to
30 MB in 90 s, and its profile showed `madvise` calls. `mincore` per access costs as much as the advice, and was
not tried.

## Failure: marking hot pages through a second mapping

The last row of the table reads a quarter less than the third. The likely cause is that Linux ignores the accessed
bits of a mapping with `MADV_RANDOM` when it chooses what to evict.

Commit f2c1ab4 therefore mapped each file twice. After a point read, and only while the cache was cold, the reader
touched the same page through an ordinary mapping. Scans and compactions did not, so that they would not displace the hot
set. One run each:

| | Marking | No marking |
|---|---|---|
| 100 clients, 825 million triples: queries/s | 3,848 | 4,613 |
| The same: KiB read per query | 55 | 51 |
| 1,000 queries/s, 1,000 commits/s and a load: query p99, ms | 18.7 | 35.1 |
| The same: GiB read in 255 s | 9.8 | 11.0 |

The first two rows are on the same data, and show a loss. The others favour marking, but its run came first, on 5% less
data and one night's load fewer, and each such load raised the reads per query by more than that difference. It was
removed. A guess for the failure: a fault also maps the cached neighbours of its page, which marks them too.

So nothing but the kernel's own refault detection protects the hot set from loads and compactions. In both runs that was
enough to stay within the query limit of 50 ms.

Not built: `pread` with `POSIX_FADV_RANDOM`, which keeps recency but needs a descriptor per file and a system call
per block; and `MADV_WILLNEED` before every access of an ordinary mapping, where one access that is not covered
reads 8 MiB.

## A nearly warm cache

On 48 machines whose read copies just filled the page cache, a node at 2,000 queries/s read 140 pages a second, in bursts that kept
the cache counted as cold. Prefetching took 36% of its queries' CPU time. The limit now grows with the number of prefetch calls.

## Page faults on network threads

Replicas answer short reads on the thread that has received them, so a page fault there delayed all other messages. While the monitor above reports reads from the disk, they now run on up to 32 threads of their own.
A test of residency per block was not built: `mincore` costs as much as a cached read, and a hand-off only 16 microseconds.

Four nodes in one process answered 250 queries/s while half of their mapped files were evicted five times a second, for 3,000 major faults/s. In alternating runs of 10 s, p50 was 26, 23 and 15 ms on the network threads, and 24, 11 and 11 on the others.
The p99 ranged from 54 to 1,368 ms in both, because other work had the machine, so **the gain is not established**. A coordinator's reads of its own files still block the carrier of its virtual thread.
