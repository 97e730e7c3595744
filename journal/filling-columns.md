# Filling copies of columns, and keeping them beside loads

This design was [deleted](one-read-path.md).

## Problem

[Copies of columns](column-copies.md) took over two minutes to fill even for a small graph, and beside a load of 1% of the graph every 20 s only 41% of the queries were forwarded.
On 24 machines with 250 million triples, they settled after 130 s at 540 MB per node. Passes for new terms then took up to a core, nodes changed their profile
at the peak, and after the loss of a zone only 65% of the queries were forwarded.

## Causes

We had guessed that publications opened the gaps. In the benchmark there was no publication at all: its small loads were ordinary commits.

| Cause | Change |
|---|---|
| A large commit filled the copies' memtable. They skipped the log until the flush, and then asked every range for the changes, once for each layer | They keep up to 8 MiB of the log until the flush. Complete layers merge, and only one fills at a time |
| A load shorter than a second got no head start | At least 2 s, if there are copies |
| Any gap withdrew a node's routes, for two reports of 2 s | A column counts as served for 5 s after a gap opens |
| Every holder fetched terms from the first range of the lexicon on, four requests at once, which one thread answered | A random first range, the next range for each request, and one request per 512 MiB of heap |
| Compaction makes old timestamps equal, so all rows looked new to the next pass for terms | The copies' watermark waits for that pass, which runs every minute instead of every 10 s |
| Adding a column of terms fetched the earlier ones again, and dropping one deleted all | Generations by column, which merge only if the result is three times as large |
| A replica decoded the predicates of each SPO block once per copied predicate, and made a file of each slice | Once in all, and consecutive slices share a file |
| Sizes were measured on background threads: on three saturated cores, no copy began for a minute | The I/O threads, and only for new columns |
| The type predicate has a sixth of all rows | A column for the members of one class |

## Measurements

24 nodes in one process on a saturated machine, three replicas, 200 checked queries/s, 20 commits/s, and 1% of the graph added every 13 to 20 s. One run each, with no wrong answer.
The times depend on the machine's other work, so compare the counts.

| 2 million triples, 6 MiB of copies, uniform keys | Settled after | Reads of versions | Forwarded once settled | Calls per query besides the snapshot's |
|---|---|---|---|---|
| Before | 110 s | 25,000 | 91 to 94% | 1.6 to 2.0 |
| All but the first change and the last two | 100 s | 23,400 | 91 to 93% | 2.2 to 2.3 |
| All | 40 s | 728 | 91 to 93% | 1.5 to 1.7 |

So the 41% had been measured before the copies settled, and only the skipped log mattered at this size. The second row's extra calls were for terms, and were not traced. With 20 million triples, 82 MiB of copies and real loads,
no publication opened a gap once the copies were full, and 91 to 96% of the queries were forwarded. A profile of that run gave about 19 ns per copied byte, without the training of symbol tables,
which is per file and vanishes for full ones. A third of it was the search for the terms' IDs on the holder.

On 36 noisy machines with 375 million triples and 4,000 queries/s, all 33 nodes took a profile of about 915 MB and settled in 110 s. Their background threads took up to 18 cores meanwhile, 31% of the CPU in use
and 12% of all cores, so **the target of 10% was missed**. That is about 50 ns per byte, if all of it was copying; no profile was taken. Encoding terms alone takes 13 to 27 ns per byte.
The requests for terms took up to 50 MB/s, so their IDs are now sent as differences.

## The coordinator at full size

We scaled the column sizes of that run's 27 shapes, and ran the planner against nodes that fill 50 MB/s and serve nothing until they have finished. At 4,000 queries/s:

| Triples, nodes, budget | Rule | Profiles; holders | Copied, GB | Shapes routed after 60; 120; 300 s |
|---|---|---|---|---|
| 2 billion, 183, 7.5 GB | A new profile if over half of a shape's bytes are new | 12; 75 | 281 | 10; 18; 27 |
| | A new profile if the best one would be 1.5 times the shape | 11; 75 | 326 | 9; 17; 27 |
| | The first rule, and a new shape's rate is corrected for its age | 12; 75 | 306 | 10; 22; 27 |
| | The second rule and that correction (chosen) | 18; 80 | 187 | 19; 27; 27 |
| 12 billion, 43, 16 GB | The same | 9; 43 | 540 | 0; 0; 23 |

Without the correction, a shape seems too rare for a profile of its own in its first seconds, and stays where it is first placed. At 19 to 50 ns per byte, 187 GB take 4 to 11% of 732 cores for two minutes.
A rise to 200,000 queries/s fills all 183 nodes with 426 GB. The limit is a node's transfer rate, of which 62 MB/s are guaranteed, and not the CPU. So **12 billion triples miss the two minutes**:
a profile of 14 GB takes four under load. These are figures of a model.

A node is added for 0.1 cores of work instead of 0.4, so that a burst finds four times the holders. The first 20,000 queries of a shape hardly change its estimated work, because they run before their code is compiled.
Adding any column is charged with the scan of the SPO order, about 13 core seconds per holder at 2 billion triples. A node moves only if its new profile would still be busier than the old one.

## 201 machines

With 2 billion triples, 16 profiles on about 80 nodes took 246 GB, half of it terms, and two and a half minutes. Background threads took up to 96 cores, or 12%, at about 45 ns per byte.
Of that work, sources spent 29% on terms and 27% on scanning SPO; holders spent 30%, and the transport 11%. Forwarded queries made 1.2 calls, and the others 19.

| Observation | Change |
|---|---|
| 67 nodes filled at about 33 MB/s each, although the first 32 would have served every shape | Half as many fill while holders are not busy, and a profile's first holders get twice the guaranteed rate |
| Sources were 35% busy, and a twentieth of them saturated. All fetches of a holder probably gathered at those | A source is avoided after a slow reply |
| A pause of two minutes released 17 holders, which filled again during the working day | A surplus stays for 20 minutes |
| Each 8 MB of SPO made two files per predicate. At 12 billion triples that could exceed the 65,530 mappings of a process | A reply joins up to eight such chunks |
| Extraction read single values, 6% of the work | Dense blocks are decoded by column |

At 12 billion triples on disks of 23 GiB, a load would take over half of the copies' budget as it runs. In the planner's model that changed 171 assignments of 42 nodes in 20 minutes, and each fill scans
all of SPO. Profiles now grow only within the budget that a load leaves, and none changes.

None of these changes has been timed. The model of the planner shows the first and the third.

## Not built

| Idea | Why not |
|---|---|
| New holders copy from other holders | By the profile it halves their cost, but the sources would be the few nodes that a burst overloads. SPO and the lexicon lie on all nodes, and POS is copied as stored blocks |
| Fetch terms only after `LIMIT` | The shape that makes the most calls sorts by, and returns, 20 IRIs of the largest kind. Those alone reach about 17 of 61 groups |
