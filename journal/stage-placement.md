# Where the stages of a query run

## Problem

On 48 machines with 4 cores and 500 million triples, one analytic client had a geometric mean of 527 ms, and four
clients in the working day 1,965 ms. They raised interactive p99 from 18 ms to between 50 and 160 ms.

- A predicate's POS range is on 3 to 6 nodes at any cluster size, and one kind of subject on a fraction of them.
  Stages ran only there, although every node had a read copy of the whole graph.
- Tasks ran on the leader, the other log voters and the relays, for which every commit and snapshot waits. The leader also
  coordinated, and sent 59,000 TCP segments/s.
- Four clients caused 2,700 calls/s for string filters, 1,600 for pages and 650 for leases. A call costs 0.65 ms of CPU
  there, and a byte 7 ns at each end.

## Designs

| Option | Outcome |
|---|---|
| Size each stage by its last run, omit slow nodes, pass small outputs through the coordinator | Kept for the owners. It saves calls, but adds no nodes |
| Slice only the first scan, and run the plan of one node on each slice | Not built. Each node would build every hash table, or seek at ten times the cost of a probe; by the cost model, 47 nodes gain a factor of about 5 |
| Slice all patterns that share a variable by intervals of its IDs (chosen) | A star's tables are divided with no exchange. Each further join takes the cheapest of local lookups, a private table and an exchange |
| Hand out small slices on demand | Not built. Four slices per node are 188 calls, 60 ms of the coordinator's CPU, and a slow node would still build its private tables slowly |
| One task per node, and backups that divide a late task (chosen) | No further call unless a task is late |

In the simulation, with 2 of 12 nodes five times slower, a stage of 100 ms takes about 180 ms with backups and 500 ms
without (`StageSimulationTest`). Nodes take their slices in a fixed order, so that each scans the same part of its copy in
every run; the effect on the page cache was not measured.

## Measurements

12 local nodes, 24 million triples, one build with read copies (slices) and with `--max-local-copy-size 0` (owners). Means of
five runs of each shape, summed over all nodes. Other jobs kept the machine busy, so times are omitted and CPU times are
rough. Calls exclude probes and leases. The two smallest shapes run on one node if that has copies.

| Shape | Calls: owners; slices | CPU of query threads, ms | CPU of network and filter threads, ms |
|---|---|---|---|
| class-sizes | 5; 14 | 31; 58 | 11; 22 |
| busiest-journals | 7; 13 | 384; 390 | 18; 35 |
| most-cited-papers | 77; 161 | 517; 682 | 71; 129 |
| potency-by-organism | 153; 21 | 802; 1136 | 161; 56 |
| papers-by-country | 69; 20 | 577; 1720 | 69; 65 |
| title-word-trend | 594; 37 | 667; 1179 | 981; 67 |
| enrollment-by-country | 15; 0 | 150; 61 | 25; 6 |
| triangle-count | 203; 13 | 931; 1494 | 178; 51 |
| ontology-branch-members | 99; 91 | 400; 641 | 102; 80 |
| drugs-without-trials | 43; 0 | 69; 43 | 54; 3 |
| curation-coverage | 135; 21 | 644; 1049 | 114; 49 |
| promiscuity-histogram | 130; 136 | 1116; 1163 | 137; 126 |
| journal-self-citations | 41; 21 | 713; 1345 | 58; 57 |

The table is for the first cost model. Sums over the 13 shapes with the present one, which at this size still prefers lookups:

| | Calls | Output of all stages, MB | CPU of query threads, s | CPU of network and filter threads, s |
|---|---|---|---|---|
| Owners | 1,571 | 44 | 7.0 | 2.0 |
| Slices | 492 | 9.5 | 9.2 | 0.6 |

So slices save traffic, not CPU time. With two analytic clients and 50 commits/s on the leader, it made one call per query. One
node was paused for 8 s and another killed: three attempts were repeated, none of 146 answers was wrong, and the slowest took 1.0 s.

Three nodes, which all have every statement, use slices too. Side by side on a busy machine, one run each, the geometric mean was
187 ms at ca2bd8f and 192 ms at f2c91a3, at 3.7 queries/s for both.

On 48 machines with 500 million triples, the first version gave four clients a geometric mean of 680 ms alone and 2,700 ms in the
working day, with 1,500 calls for pages per query (one run each). That is no gain. The copies were partly outside the page
cache, and slices moved between runs with the nodes' weights and a random first node. Shares are now rounded and a large
fragment keeps its nodes; this was not measured by itself. Interactive p99 was set by 2 to 4 machines on contended hosts, which
now take no task while they serve short queries.

## Failures and wrong guesses

- **A local lookup is not cheap.** The first cost model charged 200 ns for every seek, and the table shows it: the three
  shapes that replaced an exchange by lookups of scattered keys took 1.6 to 3 times the CPU. Such a seek now counts 500 ns.
- **String filters ignored the copies of the lexicon**, and sent the IDs of each batch to its replicas.
- **A table divided its scan for its own joins**, and then had to be built on every node: 4.2 million scanned rows instead
  of 0.46 million for one shape. A table is now also planned with its scan divided by the outer join's key.
- **A timed comparison favoured the owners**: 192, 194 and 197 ms against 252, 262 and 281 ms, in alternating runs of
  `COPY_SECONDS=20 benchmarks/analytic-scaling.sh 24000000 12 DIR --warmup 3 --duration 7` at ca2bd8f and a8f06ae. It had the
  first cost model, and in all runs the copies were still filling on each node's one core. Slices then started with half of the
  nodes, and now wait for three quarters.
- **Discarding the stages of a private table** also discarded the exchange of the join's input, and the query waited for its
  deadline. The differential test found it.
- **A node that had refused its task still counted as required**, so its silence failed an attempt that backups had
  already repaired. The simulation found it.

## The first and the last slice

On 48 machines one client was no faster than on 12, and about seven times slower in the working day, in which the nodes were half idle.
We had blamed the page cache. The times of each shape said more: `busiest-journals` took 139 or 999 ms, `most-cited-papers` 182 or
1,180, and `enrollment-by-country`, which reads 1% of the graph, 2,100 ms alone and 9,000 in the working day.

A scan by subject is cut at samples of its subjects, so its first and last slices cover all the rest of SPO. Zone filters were meant
to skip that, and failed in three ways. Each made one task's work proportional to the whole graph, at any number of nodes.

| Cause | Change |
|---|---|
| A filter was computed on first use, by reading its zone. Each node that got such a slice, or its backup, read all of SPO once, and again after compaction | Filters are computed when a segment is written, from the bytes in memory. Storing them would need a new format, and help only after a restart |
| Zones were skipped only where a partition had one run and no row in a memtable | Each run selects the predicate before the merge |
| A filter of 64 bits admits about 5% of the zones of 10 other predicates, which is more than a whole slice of 48 | 256 bits per 8,192 rows admit 0.003%, by calculation |

To get the plans of 500 million triples from 20 million, we ran 48 nodes in one process with the planner's fixed costs divided by 25.
There, 2,000 commits took the stage of `enrollment-by-country` from 44 to 232 ms, with a mean task of 25 ms (one run each).

The three changes were measured together only: `COPY_SECONDS=25 benchmarks/analytic-scaling.sh 60000000 16 DIR --warmup 8 --duration 10`,
and then the same client beside 200 commits/s, on an idle 32-core machine. Geometric means in ms, of alternating runs:

| | 660fe0d | b9755cb |
|---|---|---|
| Alone | 580; 312; 354 | 237; 276; 326 |
| Beside commits | 641; 574; 1,295 | 242; 228; 580 |
| `enrollment-by-country` beside commits | 1,012; 1,245; 1,581 | 79; 127; 557 |

Each shape ran once or twice, on code that was still being compiled. In the third pair the host withheld CPU time, and the runs beside
commits completed only 7 and 12 of the 13 shapes. None of this was repeated on 48 machines. Faster analytic queries also send more
exchanges there, within the limits below, and what that costs short queries is not known.

### Six and 24 nodes

`benchmarks/analytic-scaling.sh 60000000 NODES DIR --warmup 25 --duration 16` at b9755cb, in alternating runs, with `COPY_SECONDS` of 25 and 35:

| Nodes | Geometric mean, ms | `triangle-count` | `busiest-journals` |
|---|---|---|---|
| 6 | 183; 150; 181 | 1,163; 815; 897 | 131; 98; 153 |
| 24 | 129; 146; 153 | 134; 167; 226 | 120; 88; 106 |

Four times the nodes gain a factor of 1.2, against a target of 2.5 at 500 million triples. We did not find out why most shapes gain nothing.
Tasks are short at this size, and each node compiles on its only core. The gain of the cyclic joins is a poor plan on six nodes: with scaled costs,
the stage planner chose a lookup there, which each node then replaced by a private hash table with a key of two columns. The cost model
charges such a table as if its key had one.

## Protecting short queries

The leader of more than 8 nodes, and the voters and relays of a busy cluster of 24 or more, get no task and hand their own
fragments to another node in one call. That takes 11 of 48 nodes from analytic queries, so an idle cluster spares only the
leader. A task no longer asks the leader to confirm its snapshot. Beside short queries, exchanges are paced to 40 MB/s and each
call counts as 16 kB, which is about 0.3 cores at each end; these figures come from the costs above, not from a search.

## Not built

Slices on copies that hold only some predicates; reading a slice of subjects from POS where a predicate has few objects; a cost for
the exchange that a later grouping needs when a join moves its rows; the retry loop, the pulling of pages and the operators in
the simulation.
