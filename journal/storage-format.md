# Storage format and compaction

Seeks and scans have their own entry, [storage-seeks.md](storage-seeks.md). Unless stated, figures are
thread CPU time from `StoreBenchmark` with 20 million triples and 300,000 commits, single runs on a shared
32-core AMD EPYC guest that was busy with builds. Repeated runs there differed by up to 1.6x.

## Problem

Three things pull in different directions. Scans want one sorted run with no visibility test. Commits add
50,000 rows/s per order with Zipf keys, and ten minutes of them must stay readable, so a hot subject can
have a million dead versions. And the three orders must fit in 20 bytes per triple although IDs carry a tag
and a template in their high bits.

## Column encoding

| Option | Verdict |
|---|---|
| One frame of reference per block | Not built. One literal among IRIs makes every row about 60 bits wide |
| Frame of reference with exceptions, plus a dictionary encoding | Not built. Two decoders, and exceptions need a rank to be read in place |
| Several bases, with a selector and a delta per row | Chosen. One base, a dictionary and a constant are its special cases, so there is one decoder |

Values that agree above the delta width share a base. After a sort, one histogram of the highest differing
bit of neighbours gives the size for every width. The sort runs for one block in 16, or when the size
grows by an eighth; the others reuse the width and a small hash table. Encoding takes 25 to 45 ns per row.

The generated life-science graph of 20 million triples takes 12.0 bytes per triple for the three orders
(239.9 MB). The benchmark's own graph takes 5.66, 3.67 and 4.20 for SPO, POS and OSP. Blocks have 256 rows
to halve the cost of the bases; no other size was measured.

## Keeping dead versions out of the way

The starting design keeps all versions together and marks clean blocks. Then every read of a hot key walks
through ten minutes of its versions, and after ten loads that re-add the same data no block is clean.

Instead, every flush and compaction writes two outputs. The current run has one version per key. The
history gets the shadowed versions, and a retraction whose key is in no other current run. A history slice
has an obsolete timestamp: newer snapshots skip it with one comparison, and it is deleted unread when the
watermark passes. History is compacted only beyond 1,024 slices per order: at three new files a second, a
retention of six hours would otherwise reach the default limit of 65,530 mappings. With 2,000 commits/s of
the workload driver for two minutes, the current runs grew from 235 to 261 MB and the history to 110 MB.

Two cases resurrect a deleted statement unless they are handled. Both were found on paper. With the
first fix removed, 9 of 120 seeds of the model test fail, and with the second removed, 72; with both in
place, 3,000 seeds pass.

- A snapshot reads the history slice with an add but skips the one with its retraction. So obsolete
  timestamps never decrease from one slice to the next.
- A replica that copies a range receives an old add after the retraction went to the history. So a version
  that arrives out of order makes the overlapping history current again.

A major compaction raises timestamps below the watermark to the watermark, which makes the column constant.
Lowering them would be wrong: merged with another replica's older retraction, the add would lose.

The search for a retracted key in the other runs was 46% of all background CPU. It now runs only if the
input also holds an older version of the key, because otherwise the add is nearly always elsewhere.
Background CPU fell from 845 to 463 ns per committed row. At peak commit rates it was again a third of
that CPU, as a general cursor. `KeyProbe` remembers the next key of each run instead, and takes a fifth.

## Partitions instead of levels

Each key partition has its own short list of slices, so a seek makes one partition search and not one per
level, and hot partitions compact more often than cold ones. A flush writes one file and gives each
partition a slice of it; a file per partition would be 1,500 files and fsyncs per flush at production size.
Slices also make publishing a load and dropping a range metadata operations. Classic levels were not built.

After 3.6 million commits on 100 million triples (30 minutes' worth, with nothing collected), the mean
depth was 1.9, and compactions had read 2.0 rows per committed row. With the workload driver's commits,
which replace rows and leave time for optional jobs, they read about 5.

Optional compactions were held to a fifth of a core even on an idle node, so the last eighth of overhead stayed
for minutes. They now run without pause after 5 s without a new version. After 30 loads of 25 million triples,
that took the mean depth from 3.7 to 1.0 within about three minutes.

## Memtable

| Option | Insertion, ns per row | Commit |
|---|---|---|
| Skip list in one `long[]` | 1,527 | 600d604 |
| Immutable sorted arrays, merged at 128, 1,024 and 8,192 rows | 242 | bb0af90 |

The guess was 500 to 1,000 ns for the skip list. Its cost was a dozen dependent cache misses at 170 ns
each, and it limited a cluster to 4,000 to 6,000 commits/s. The arrays copy each row about 18 times, but
sequentially. The largest merge runs in the background, since it would stall commits for milliseconds. The
arrays also made row estimates exact and deleted the sampling code. A B-tree with lock-free readers was
estimated at 350 ns and not built.

A view keeps the arrays of its time alive, up to 24 MB per slow request, which no budget covered. Failing
old requests would hit backups and exports, and switching their cursors to the flushed segments would have
touched every read path. So beyond a limit their arrays move to a mapped temporary file. With `--memory 2g`,
1,500 commits/s and 50 stalled result streams on one node, its live heap was 265 MB, and its statement
directory, with those files and the segments that the streams kept, 1.4 GiB. The run was not repeated
without the change.

## Interference with commits

A loop of 1,000 overwrites with fdatasync per second ran beside a writer of ten 3 MB files per second. The
table gives the loop's p99 in ms, two runs each.

| Writer syncs every | 8-core machine | Shared 32-core machine |
|---|---|---|
| no writer | 1.5, 0.9 | 2.3, 2.0 |
| 3 MB | 2.9, 2.0 | 2.6, 2.6 |
| 1 MB | 2.0, 1.3 | 3.1, 4.2 |
| 256 KB | 1.3, 1.2 | 3.4, 1.9 |

Segments are synced every 1 MB. The evidence is weak: it helped on one machine, and the other was too noisy
to tell.

On three nodes with 1,000 queries/s, 1,000 commits/s and a load of 150,000 triples/s, compaction took 13% of
a node's CPU samples, reads 5%, insertions 3% and flushes 1.5%. Loads cause most of it, at about four
rewritten rows per loaded row. Copying unchanged blocks would cut that, but blocks have a fixed row count,
so one inserted row shifts all later ones.

## A retraction lost to the history

One fault run in four on real processes ended with `check` reporting 213 extra statements on one OSP
replica. The first guesses were a missed log batch and a load sealed with two different segment
lists. Both were wrong: the three replicas held identical sets of versions, and only the cursor on
one of them disagreed with its own versions.

Late versions make the history of their key interval current again, including shadowed adds of any
age. A compaction that was already running had seen no such add outside the history, and moved its
retraction there. That compaction was told only the timestamp of the late version, so it did not
restore a retraction that was older. Now every restoration marks all running tasks, with timestamp 0.

10,000 simulation seeds had missed it, because the simulator runs a compaction as one step. A stress
test with real threads and random imports did not find it either. `StateManagerTest` interleaves the
steps by hand, and fails without the fix.
