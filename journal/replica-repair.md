# Repairing a replica's files

## Problem

Two faults had one cause: recovery had only two outcomes, "these files are mine" and "I am a new node".

- A missing file was taken for one that was never written. Without its manifest the lexicon opened empty, answered
  "absent" for every term, and predicted IDs from term counts of zero, which put wrong IDs on all replicas.
- A file that was known to be damaged cost everything. One bit in a cold segment discarded the node's log and vote,
  so together with one wiped node it ended a cluster whose third node was intact.

## What must exist

| Option | Verdict |
|---|---|
| Write every manifest when the store is created, so that absence is always an error | Not enough: an older lexicon manifest is intact and just as wrong, and existing directories lack one legitimately |
| A separate inventory file | Not built. It can be deleted or rolled back like any other, and needs its own ordering against the checkpoint |
| The checkpoint records the term count of each shard | Chosen. It is written after the lexicon is durable and replaced atomically, so one comparison covers a missing or older manifest, a missing segment, and a crash in the middle of a repair |

That leaves the statement manifest as the root. Its absence is legitimate only before the first checkpoint, and exactly
then the first write-ahead log file exists. That file is now created before any other, and its deletion is synced: in a
simulated power loss an unsynced deletion can bring it back.

A missing tail of the write-ahead log is not detectable, and need not be. The replica reports a lower position and
fetches the log again. The one danger was the reset that follows if the log is gone: it drops all data, so the sole
replica of a range now halts instead.

Segment numbers recur after a restart, so an older manifest could name a different, intact file. A fingerprint in the
manifest would have changed two formats; in the file name it changes none and also covers staged files. Lexicon segments
need none, because every run states its shard and first index, and a shard never changes its contents.

A checkpoint of the first release has no term counts. It is converted at the first start, before anything can shorten
the lexicon. Until then an empty lexicon beside stored statements counts as lost.

## How much to repair

| Option | Verdict |
|---|---|
| Halt, and repair at the next start | The fallback for anything unforeseen. With a scrub it would turn harmless cold damage into an outage wherever nothing restarts the node |
| One block | Not built. The file would stay in use with a hole that zone maps, compaction and the scrub must all avoid |
| Only the timestamps of the damaged file | Not built. Its versions have already pushed older ones into the history, and either side may have collected retractions |
| All versions in the key intervals of the file; one shard of the lexicon | Chosen. It is the state of a newly assigned range, which the gap mechanism already handles |

The price: a small flushed segment spans most keys of its order, so its loss copies that order.

Three things were easy to get wrong:

- A running copy closes every gap with its positions. On an idle cluster the new gap has the same ones, so a half-done
  copy would have closed it. A repair cancels the running copies.
- Cutting a slice reads its file, so the damaged files leave the index before the interval is dropped.
- A shard can now be dropped and refilled within one slow read, which a second look at the served keys does not reveal.
  Readers also compare the lexicon's drop count.

The JVM reports a truncated mapping as an `InternalError` at some later safepoint, possibly outside the code that knows
the file. Catching it is therefore only a shortcut; a comparison of all file sizes every 5 seconds is what finds it.

## Writers that meet damage

At first only reads, compactions and the scrub survived a bad block; anything else halted the node. We expected flushes
and publications to be the cause. The first such halt in a sweep came from neither, but from the range statistics that
each node reports once a second.

| Who reads old blocks | Now |
|---|---|
| A flush, to learn whether a retraction still hides an add | Assumes that it does, which only keeps a row longer |
| A flush or publication, to split a partition | Does not split |
| A publication, in the load's own files | Opens a gap for the load's timestamp |
| Dropping a range, a late commit, or a repair that cuts a second damaged file | Repairs that file first, and repeats |
| Range statistics | Skips the report |

Keeping an uncut slice and marking its file unreadable would have covered all five at once. It was not built: a checkpoint
would save the oversized slice, and if the file were then put back, dropped rows would return.

## The only copy

- A missing `.load` file was noticed only if its publication was already in the write-ahead log, which a voter writes every
  100 ms. Otherwise the start deleted the load's segments as unused, and the replay opened a gap that nobody could fill.
  The check is now where the gap opens, and such a node deletes unused files only after it has caught up.
  A node with peers must not apply the check: it may be replaying the time when it was alone.
- The replication factor was known only from the checkpoint, so a node without one assumed that peers had its data. So did a
  node without an identity file. An empty marker file now records a factor of 1; a field in the identity would be lost with it.

## Checks

All on one 32-core machine that other work overloaded about threefold.

| Command | Result |
|---|---|
| `verify --nodes 3 --sweep-files 1 --file-filter /statements`, before the two sections above | 60 faults, 115,183 commits, no violation. One exit in the range statistics and one after a deleted directory |
| `verify --nodes 6 --sweep-files 1 --faults damage_live --triples 300000`, on the segments and term files of read copies | 8 faults, no violation, no wrong answer, no exit. 48 of 80,000 workload requests failed while nodes were killed |
| `simulate --seeds 10000`, with the changes above | The first 5,000 seeds passed; the run was not completed |
| `verify --nodes 3 --sweep-files 1`, with the changes above | 190 faults, 436,742 commits, 177 loads, no violation |
| `verify --nodes 3 --sweep-files 2 --faults damage_live --file-filter '^store-N(/[a-z]+)?$'` at b9983cb | 10 directories deleted under a running node. The sweep saw 7 exits; each restart repaired the node. No violation |
| The read-copy sweep again at b9983cb, with manifests and directories | 16 faults, no violation, no wrong answer, no exit |

The first read-copy sweep reported requests of 30 s that no node had logged, and we took them for hangs. But the driver records
every failed or unsent request with its timeout of 30 s as the latency, and 48 had failed. In the second sweep six nodes
shared eight busy cores and fell minutes behind the schedule. One analytic query did run for 30 s there, and its node logged it;
others took up to 27 s.

The first sweep tried only 4 of the 12 cases for `.load` files, because it ended as soon as one node had no untried file.
It now remembers every kind that it has seen, and waits for it.

## Not covered

The scrub reads through the page cache. A flush still halts the node if the file that it has just written is damaged, or a
history file that a concurrent copy makes current again.

## Another node's manifest

`verify --nodes 8` keeps one sample of each kind of file, and so replaced a node's statement manifest with that of another node. The node copied the keys of the missing
segments, but served its other ranges as empty, since the manifest listed no file for them. Queries lacked rows. Three nodes never showed it, because they store the same ranges.
The checkpoint now names its node. So does the first record of each write-ahead log file, whose deliveries lack the rows of other nodes' ranges.
Neither waits for cluster version 4, because earlier releases already refuse the directory.

By the code, the other files of a replica need no node ID. A statement segment is named after its contents, and a sealed load lists such names and its own coverage.
A lexicon run names its shard and first index, so another node's file leaves a prefix of the same sequence, whose length the start compares with the checkpoint.
Another node's identity names a store directory that is missing.
