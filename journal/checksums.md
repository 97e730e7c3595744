# Verifying every read

## Problem

The fault model includes corrupted disks and promises no wrong answer. Files are memory-mapped, so a page
that was verified can be evicted and read back damaged. A statement block was trusted for 30 seconds, a
lexicon page for the life of the process, and a segment index for over half an hour on a full node. With
more data than memory a page lives for under a minute, so the window was real.

## Options

| Option | Verdict |
|---|---|
| Document the window | Rejected: it leaves a wrong answer inside the fault model |
| Distrust everything after a major page fault of the process | Not built. It needs a system call after the last read of each request, and misses a page that another process reads or writes |
| A cache of verified blocks on the heap | Not built. It duplicates the page cache and needs a budget and an eviction policy |
| The whole index on the heap | Not built. About 29 bytes per block are 260 MB at production size, and grow with a load |
| Copy and verify on every read; use the index as a hint | Chosen |

A lookup already loaded every cache line of its block, so the copy adds no miss, and the bitmap of verified
blocks, which cost one, is gone. The index needs no checksum at read time: a result strictly inside a
verified block is proven by its two neighbours. A result at the start of a block contradicts the index, and
one at its end is confirmed from the next block, which one search in 256 has to copy.

Filters and hash tables cannot prove a negative answer that way. Each of their 64-byte lines carries a
checksum of its seven words, which costs a seventh more space and no further miss.

A lexicon page of 4 KiB was too large to verify per term, so terms are grouped in small blocks.

`SegmentTest` and `LexiconStoreTest` flip a bit or zero 64 bytes at every offset of an open file, and
require the right result or an exception.

## Cost

A loop on a shared 32-core AMD EPYC guest that visits 1,400-byte blocks of a mapped file, ns per block, three runs:

| | In the processor's cache | Random in 200 MB |
|---|---|---|
| Load each cache line (before) | 16-41 | 339-387 |
| Copy | 36-45 | 339-432 |
| Copy and CRC-32C | 92-141 | 357-447 |

That is 50 to 100 ns per block visit, or 0.3 ns per scanned row. The effect on whole lookups is in
[storage-seeks.md](storage-seeks.md), and on terms in [lexicon.md](lexicon.md).

On three real processes under 500 queries/s, 200 bits were flipped in each lexicon file of one running node, and later
in each segment of another. Both nodes halted at their first damaged read, and no answer was wrong.

## Temporary files

Spill files were left out at first because they live for seconds. But they exist exactly when memory is short, so their
pages are the likeliest to be evicted and read back. Spilled memtables and the text index are immutable and use the
checksummed lines; the text index grows by a seventh. Query spills are hash tables that many threads write word by word:

| Option | Verdict |
|---|---|
| A checksum per line or page | Not built. Threads that write neighbouring words would need a lock |
| Our own page cache over `pread` and `pwrite` | Not built. Each random probe would copy and verify 4 KiB, even while the file is cached |
| One sum on the heap, compared when the query ends | Not built. Rows have been sent by then |
| 32 bits beside each word | Chosen. No lock and nearly always the same cache line, for 50% more disk space |

The files are sparse, so a zeroed page looked like an unused one, and a failed writeback produces just that. At first one flag
on the heap per 1,024 words recorded which groups were written. But if the second writeback of a page fails, the disk returns
the first, whose checksums are valid. Only memory can tell, so the heap now counts writes:

| Where the file repeats that version | Verdict |
|---|---|
| Inside each word's checksum | Not built. Each write would rewrite the whole page |
| Once per page | Not built. Misses a page of which only some sectors were written |
| A version per page, in each of its sectors | Built first, and in b44f33b. A write touches eight cache lines |
| A 16-bit version per sector | Chosen. Misses only the loss of a multiple of 65,535 writes to one sector |

Three alternating runs on a busy machine. The first two rows are CPU ns per word in a cached file of 8 million words. The others are
CPU seconds on a node with `--memory 512m` and a million statements, whose spill files of 126 and 100 MB stayed cached.

| | No versions | Per page | Per sector |
|---|---|---|---|
| Sequential write | 15, 11, 11 | 40, 37, 47 | 34, 37, 35 |
| Random write | 21, 13, 12 | 247, 214, 261 | 124, 143, 133 |
| Hash join of all statements with themselves | 1.8, 2.0, 2.1 | 4.8, 5.2, 5.1 | 2.8, 3.3, 3.0 |
| `GROUP BY` of two million rows | 2.3, 2.2, 2.4 | 3.6, 4.0, 3.9 | 2.5, 3.2, 2.8 |

Each write takes a lock, which is probably most of the remaining cost. The versions take 1/256 of the file's size on the heap, four times
as much as per page, so all spill files together are limited to 16 times the heap.

Queries that do not spill pay nothing. A writer checks each version before it increments it, so it hides no earlier loss,
unless the kernel evicts the page between two of its instructions.

A search for one word among 500,000 literals of six random words took 176, 150 and 171 us of CPU time before, and 230, 208
and 212 us after, in alternating runs on a busy machine.
