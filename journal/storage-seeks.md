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

## Scans through interleaved runs

Right after commits that add an eighth more rows, spread over the scanned predicates, a scan costs 11 to 29
ns per row instead of 2 to 7. Each switch between runs costs a heap update and a short decode.

Searching for the end of each span and decoding it without buffering changed SPO, POS and OSP from 12.7,
16.0 and 15.8 to 11.4, 16.4 and 17.6 ns, which is nothing. It was later removed.

## Merging by columns

`OverlayMerger` takes the largest clean run out of the heap. A block of it that ends before the next row of the other
runs is decoded straight to the output. Otherwise its four key columns are decoded, one branch-free comparison per row
builds a selection vector, and each output column is gathered from it. This replaced the search for long spans.

`StoreBenchmark 20000000 300000` on an 8-core EPYC VM, alternating, ns. "After" also verifies every block that it reads.

| | Before (da8a6da) | After |
|---|---|---|
| Scan SPO; POS; OSP, loaded (medians) | 5.5; 1.7; 3.5 | 6.9; 2.5; 4.1 |
| Scan SPO after commits | 16.2, 22.5, 15.3 | 14.1, 12.5, 10.8 |
| Scan POS after commits | 17.6, 18.9, 21.4 | 10.0, 20.7, 11.8 |
| Scan OSP after commits | 19.2, 18.8, 20.5 | 12.8, 14.0, 15.5 |
| Lookup in a batch of 1,024, loaded | 841, 1,022, 674 | 777, 762, 790 |
| The same for adjacent subjects | 313, 303, 233 | 175, 184, 171 |
| Lookup in a batch of 16, loaded | 967, 1,100, 967 | 1,183, 1,222, 1,225 |
| Lookup in a batch of 1,024 after commits | 774, 1,478, 1,335 | 1,627, 1,699, 1,660 |
| Mean runs per partition after commits | 2.4, 2.1, 2.1 | 2.5, 3.2, 2.5 |

The estimate for the merged scans was 9 ns; they gained 1.3 to 1.6 times by medians. Lookups after commits became about
a quarter slower. Part of that is the extra runs, and part must be the verified filter lines; the two were not separated.

What remains is flat in the profile: the heap of the other runs is about a quarter, decoding a quarter, the comparisons
a fifth. This benchmark is an extreme, with other runs of up to half the size of the largest. At 2,000 commits/s the
merger took under 1% of a node's CPU samples.

Lookups now create a run's source only when its filter admits the key, and test all filters before any search. Neither
was measured alone. Not built: filters for the runs of small loads. Rewriting those runs was estimated to cost as much
CPU as the lookups would save, and they get a filter at their first minor compaction.

Checksums have their own entry, [checksums.md](checksums.md).
