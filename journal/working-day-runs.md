# Runs of the working day on separate machines, toward 0.6.0

Unless it says otherwise, each is one run on 48 virtual machines with 8 cores, with mutual TLS, `generate --compact`, 4,000 random shapes and checked answers. No answer was wrong in any.
Latencies are p50; p99 of the worst 10 s, in ms. The latest run at full size has [a table of its own](full-size.md).

## 1 billion triples, after the first redesigns (1f0604ef)

**Question.** What does a request wait for on the topology of the full size, and does the measure of speed find the machines whose hosts are slow? One machine cannot show either.

The run had ranges of 24 MiB and no read copies. Through HAProxy, the working day had queries at 24; 158 and commits at 51; 485.

- Three to seven nodes counted as slow at a time, and they were those with the most withheld time.
- The voters and the log delayed under a tenth of the queries. The tail was in their execution, and [much of it was the planner's](guessed-plans.md).
- A night of only 50 million triples took 89 s with half of the cores idle: its pacing yielded to delays that it did not cause.

## 12 billion triples, first attempt (9e6afb27)

**Question.** Does one load of 12 billion fit, which plans break at that size, and what do the nodes spend their CPU time on?

It failed after 470 s of parsing. We had left async-profiler 4.1 attached to all nodes, and two JVMs crashed within 12 minutes, each with a null thread pointer. No JVM crashed in the hour of later runs without it.
The loaders had no spool, so the lost parts ended the load, but only three minutes later. That now fails at once.

## 12 billion triples, second attempt (7bdd6a61)

This build had compact blocks, and no stored terms.

| Step | Result |
|---|---|
| The load | 666 s and 8.8 us per triple, with 39% of the cores idle. Parsing ended at 543 s. Two nodes ran out of disk during the merge, and copied their ranges later |
| Queries and commits, through HAProxy; to random nodes | Queries 14; 57 and 14; 103. Commits 22; 53 and 23; 94. The first 10 s had 430 and 549 |
| The working day, through HAProxy | Queries 20; 163. Commits 31; 309. The night took 143 s |
| Large joins alone; in the day | 4.4 s; 12.6 s, and the triangles exceeded a minute |
| Peaks | 33,300 queries/s; 10,500 commits/s |

- The filter of terms was still incomplete eight minutes after the load, so commits made 6 calls for their terms.
- A few short queries timed out, [for old versions in the row counts](guessed-plans.md).
- On three restarted nodes, the text index took 38% of the CPU time at the peak, and serving and filling read copies another 37%.

## 12 billion triples, with stored terms (f23e3c3e)

**Question.** Does the working day meet its targets with stored terms, and what is the largest remaining cost of each kind of work?

| Step | Result |
|---|---|
| The load | 528 s and 8.05 us per triple, at 17 GB/s between all machines. The text index took 12,028 CPU seconds, and parsing 10,570 |
| The working day | Queries 20; 200, with 2.9 rounds and 8.8 calls. Commits 31; 1,016, with 8 calls for terms. The night took 125 s |
| Large joins alone; in the day | 4.5 s; 13 s, and the triangles exceeded a minute |
| Peaks | 38,200 queries/s; 16,700 commits/s |
| A zone is killed and restarted | Queries 528, commits 729. The slowest restart took 17.5 s |

While the night was parsed, two bare round trips took 8.5; 49 ms, against 5.2; 14 without it.

## Both versions on the same machines

**Question.** Those hosts withheld 4% of the median machine's demand, against 28% in the run of 0.5.0, and the graph differs. How much of the gain remains on the same machines and data?

1 billion triples, ranges of 24 MiB, no read copies and no load balancer. The new version ran first, with a heap that grew on demand and its warm-up beside the load.

| | 0.5.0 | 43840d7a |
|---|---|---|
| Queries, beside commits | 18.2; 75 | **11.9; 42** |
| Their read rounds; calls | 3.0; 8.0 | 2.3; 6.6 |
| Commits, beside queries | 25.3; 54 | **25.2; 72** |
| Their mean lookup; replication; delivery | 3.7; 5.3; 9.4 | 2.7; 5.3; 10.8 |
| Working day: queries | 21.6; 164 | 13.7; 373, and 53 after the first 10 s |
| Working day: commits | 30.8; 122 | 25.3; 1,475, and 59 after the first 10 s |
| Working day: large joins, geometric mean; slowest | 1.05 s; 12.3 | 0.93 s; 3.7 |
| A night of 50 million | Over 75 s | 28 s |
| Peak queries/s; commits/s | 34,200; 11,100 | 42,700; 16,100 |
| The load | 63 s, 9.1 us per triple | **93 s, 12.1 us** |
| Two bare round trips, beside queries and commits | 5.3; 14 | 4.9; 14 |

**On quiet hosts, 0.5.0 is far better than its run at full size suggests, and commits at the working day's rate have gained nothing.** The simulation's gain of tentative delivery does not show here,
and the reason is unknown. The stall of the first 10 s ended [the growing heap](warm-up.md), which may also explain the slower load.

## 12 billion triples, with profiles (0d822836)

**Question.** Which threads use the cores and wait for them in each step, and what do the stages of large joins wait for, alone and in the working day? Half of a load's CPU time is unexplained.

**The load failed twice.** At the end of its merge, two disks were full: three replica groups had counted as slow at the start, and got all their segments last and at once.
A second load on that cluster lost an attempt after 180 s, for a cause that no log named. So the profiles are of c4fd8ed8 with 10 billion triples, on quiet hosts (2 to 3% withheld).

| Step | Result |
|---|---|
| The load | 480 s and 8.4 us per triple. The tunnels took 1.2 cores per machine, and threads waited for cores although a third were idle |
| The working day | Queries 13.8; 98. Commits 24; 161. The night took 95 s |
| Large joins alone; in the day | 3.7 s; 8.7 s. The slowest node of a scan took 2.5 times the mean, and the triangles spilled 16 GB |
| Peaks | 43,100 queries/s, which the three drivers limited; 16,300 commits/s |

## The stand-in, with and without profiles

**Question.** On 200 machines with 2 billion triples, are fetch trees over a quarter slower than read copies in profiles, with repeated and with varied shapes? Profiles stay only if they are in both.

The build was 05ad1b1d, the machines had 4 cores, and the median host withheld 12 to 17% of the demand. Cells are the range over windows of 10 s, beside 2,000 commits/s.

| Queries: p50; p99 | Varied shapes | Repeated shapes |
|---|---|---|
| Fetch trees alone, from 20 s after the load | 14.5 to 16; 61 to 66 | 15 to 16; 56 to 69 |
| With profiles, from 70 s after a restart | 20 to 26; 85 to 795 | 17 to 22; 60 to 78 |

**Fetch trees are not slower, so the profiles go.** The profiles were still filling after three minutes, and served at most a quarter of the queries. Once settled, those of 0.4.0 gave 12.5; 50 with repeated shapes, which trees miss by a quarter.

- Commits took 35 to 39 ms at the median, of which delivery had 16 to 18. The load took 131 s, with half of the cores idle. Large joins alone took 1.45 s.
- The working day is void: the host of one driver withheld half of its demand, and that driver fell 19 s behind while the nodes took 40 to 80 ms per commit.

## 12 billion triples, with one read path (2a98c031)

**Question.** With the changes that the profiles suggested, which targets does the working day meet, and does a replacement of a release work at this size?

The hosts were quiet (1 to 5% withheld).

| Step | Result |
|---|---|
| The load | 378 s and 6.0 us per triple, with a third of the cores idle. Half; 90%; all nodes finished parsing at 252; 268; 270 s, and merging at 355; 362; 370. The fullest disk kept 2.6 GB |
| The working day | Queries 12.9; 60. Commits 23.9; 119. The night took 77 s. Two bare round trips took 5.0; 16.5 |
| Large joins alone; in the day | 3.0 s; 5.7 s. The triangles took up to 49 s, on the 9 nodes that hold their predicate. One join of subqueries took 56 s, and we do not know why |
| Peaks | 54,000 queries/s; 23,200 commits/s |
| A zone is killed and restarted | Queries 171, commits 418. The 162 failures were all sent in the second of the kill. Restarts took 4.0 to 9.3 s |
| A second night, with requests to random nodes, two minutes after that | Queries 13.4; 78. The night took 194 s, although its merge ended at 105 s |

In that second night, 17 queries and 5 commits failed, because the new leader's [filter of terms](term-filter.md) had taken the memory for requests. Seven large joins timed out.
**A replacement of that night, with 1% changed, failed for disk space** after 110 s: the disks had 3.3 GB free. So its time at this size is unknown.

## Subject stripes (2a98c031)

**Question.** Large joins saturate the few nodes that hold a predicate. Does `--subject-stripes 6` gain them more than it costs short queries? Both runs used the same machines.

| | Without | With stripes |
|---|---|---|
| Working day: queries | 12.9; 60 | 14.5; 77 |
| Their calls; read rounds | 7.1; 2.4 | 9.4; 2.4 |
| Working day: commits | 23.9; 119 | 23.0; 183 |
| Large joins alone; in the day; the slowest | 3.0 s; 5.7; 56 | 2.4 s; 4.2; 26 |
| The night | 77 s | 131 s |
| The load | 378 s | 364 s |
| Peak queries/s | 54,000 | 53,000 |

Stripes make large joins a quarter faster, and the queries' p99, which is the main job's number, a quarter slower. **They stay off by default.**

## 12 billion triples, with the filtered closing lookup (63215ae9)

**Question.** Do the triangles gain from their new plan, and does parsing end sooner if its threads yield to lookups in the lexicon?

The machines were those of the two runs above. The manual has the figures.

- The triangles took 6.3 s alone, against 8.5. In the day they still took 21 to 24 s, but none over 30, and none timed out. The other joins were slower alone, so the geometric mean did not improve.
- Parsing ended no sooner, so that change is reverted.
- **The first working day is void**: one driver's host withheld 40% of its demand, and it sent 1% of its requests over 18 ms late. The drivers saw a query p99 of 75, 142 and 185 ms, while commits took as long inside the nodes as in the run before. Its night took 84 s.
- The day was repeated with other drivers, a minute after the loss of a zone. Queries took 15.2; 86, and the three drivers saw 66, 79 and 86. One of their hosts still withheld 34%. No request failed, so the limit on the filter of terms holds.
- So **the query target is met in one of two valid days**. The drivers' hosts are now a large part of the variation.

## Three nodes against 0.5.0

One quiet machine, 3 nodes on 16 cores, 10 million triples, 0.5.0's driver and fixed mix in closed loops, and alternating runs.

| Median and range of three runs | 0.5.0 | c5f089a3 |
|---|---|---|
| Queries/s, 32 clients | 30,400; 27,100 to 32,500 | 31,600; 27,600 to 32,400 |
| Commits/s, 64 clients | 9,260; 9,140 to 9,600 | 10,030; 7,620 to 10,930 |
| The load, s | 10.0; 9.7 to 10.2 | 9.0; 8.8 to 9.5 |

Only the load's ranges do not overlap, and the query rate followed the time that the host withheld. So this cannot exclude the loss of 5% in queries that both builds showed when they ran at once.

An earlier comparison, of 07c9fe66, had queries 11% slower and commits 13%.
The commits' loss was the summary of changes, which now takes one pass. That of queries is spread over numbering variables, recording keys and reading compact blocks.
