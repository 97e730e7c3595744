# Joins over data on other nodes

## Problem

With more than three nodes a query needs keys that its node lacks. A message cost about 300 us of CPU in
all on the test machines, as much as a whole local query, so messages decide the throughput.

All figures: 12 nodes on one 8-core virtual machine, 20 million triples, variants switched at run time in
one process, alternately. The first analytic round includes JIT compilation.

## Shipping bindings or fetching rows

| | Analytic geometric mean, ms | Interactive queries/s (one run) |
|---|---|---|
| Lookups always ship their keys | 148, 119, 111 | not measured |
| Lookups of 128 rows or more fetch the whole pattern | 62, 62, 53 | 356 |
| Ship keys until that has cost as much as fetching | 121, 56, 49 | 2,698 |

Neither fixed choice is usable, so the lookup switches at run time. Hash joins that the planner chose
between subplans were the same in all three.

## Subject stars

The design called for a plan fragment per star. Instead, the first lookup by subject fetches all
predicates that later steps read from that subject, into a cache of the query. It needs no serialized
plan and no special case for a subject that straddles ranges, and it also covers OPTIONAL, EXISTS and
patterns that the planner did not put next to each other. Filters are not applied on the replica.

| | Interactive queries/s, 32 clients |
|---|---|
| One round per pattern | 2,320, 2,125, 2,133 |
| One round per star | 2,449, 2,530, 2,575 |

The gain is only 15%, less than expected, because dictionary reads are about half of all messages. About
4.5 statement messages per query remain.

## JIT warm-up

The first measurement, 570 queries/s, was mostly the compiler: twelve JVMs spent 465 CPU seconds in C2
during 150 s. Queries/s in three successive 25 s runs after a restart:

| Default | Less inlining | C1 only |
|---|---|---|
| 429, 754, 1,205 | 498, 1,350, 1,847 | 1,000, 1,475, 1,436 |

C1 alone made analytic queries twice as slow as less inlining did, which is what small nodes use.

## Not built

Joins and partial aggregates on the replicas. Rows flow to the coordinator, which keeps up to 32 more
pages in flight than it has cores. An analytic query therefore does not get faster with more nodes.
Restricting one pattern to each node's ranges and running the plan there would make every node build
every hash table, so it needs a repartitioning exchange as well.
