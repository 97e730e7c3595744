# Seeks and scans

## Problem

The first store took 2,100 to 2,300 ns for a random (subject, predicate) lookup in 20 million triples,
against 700 to 1,000 ns for the prototype. Lookups were still 46% of the CPU of interactive queries
after the first round of tuning.

Figures are thread CPU time from `StoreBenchmark`, single runs on a shared, busy 32-core AMD EPYC guest,
unless stated.

## Roofline

Random reads of a mapped 192 MB region, in ns:

| Consecutive cache lines | Each read depends on the last | Independent reads |
|---|---|---|
| 1 | 175-205 | 37-59 |
| 8 | 235-270 | 100-160 |
| 20 | 315-365 | 160-310 |

A region of 4 MB already costs the full 170 ns, so everything outside L2 is a miss. Mapping the files with
2 MB pages made no difference, and neither did the heap. The first version had about 12 dependent misses.

## What was tried

| Change | Result |
|---|---|
| Wrong guess: `MemorySegment` accessors are the cost. Same search on `ByteBuffer`, data in cache | 369 and 388 ns for a dense lookup: no difference. `ByteBuffer` stayed, since its type profile is per call site; a JVM that mixes heap and mapped `MemorySegment`s shares one profile |
| Group prefixes on the heap, then one index group and one whole block fetched by independent loads | Sparse lookup 2,111 to 545 ns; with a new cursor 2,304 to 996 ns |
| One branch-free bisection over two columns, instead of three over one column each | Dense lookup 511 to 136 ns |
| Two or four codes per load when unpacking | Scan of three columns: SPO 8.2 to 3.3, POS 3.1 to 1.8, OSP 4.3 to 2.8 ns per row |

The last three went in together (bb0af90). Each row names the measurement that the change dominates; they
were not measured apart.

## Failure: locating a batch of prefixes in stages

Commit b3024af takes 32 prefixes through each step together, with a tight prefetch loop before each step.
The estimate was 570 to 330 ns. On a quiet 32-core machine, three alternating runs:

| ns per lookup | One at a time | Staged |
|---|---|---|
| 16 sorted | 622, 633, 652 | 700, 1,026, 1,139 |
| 1,024 sorted | 545, 547, 560 | 523, 641, 715 |
| 1,024 sorted, dense | 210, 217, 291 | 269, 286, 313 |
| 1,024 sorted, after commits | 658, 666, 1,037 | 669, 728, 746 |

In a real node, the ratio of storage to other CPU samples was 0.64 and 0.59 without it and 0.66 and 0.77
with it. It was removed. The roofline table explains why: a lookup reads 20 to 25 lines, and at that size
independent reads are barely faster than dependent ones. Only fewer lines would help, which means smaller
blocks and more space. That was not tried.

## Open: scans through interleaved runs

Right after commits that add an eighth more rows, spread over the scanned predicates, a scan costs 11 to 29
ns per row instead of 2 to 7. Each switch between runs costs a heap update and a short decode.

Searching for the end of each span and decoding it without buffering changed SPO, POS and OSP from 12.7,
16.0 and 15.8 to 11.4, 16.4 and 17.6 ns, which is nothing. It stayed for spans of 24 rows or more, where it
skips two of five columns and a copy, but that case was not measured alone. Columnar buffers, with spans
copied by `System.arraycopy`, are the next thing to try. Blocks that no other run interleaves with, and
partitions that have been compacted, run at full speed.

## Checksums

Verifying a block once per process misses a page that is evicted and later read back damaged. Verifying on
every access would add a copy and a CRC to every lookup. Verifications now expire after 30 seconds, so a hot
block pays once in that time and a cold block, the kind that gets evicted, always pays.
