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

## Counting rounds and messages

With 12 nodes a query made 3.9 rounds of reads after its snapshot, and up to 11. It sent 3.7 messages for
statements, 1.1 to decode terms and 0.45 to find constants. Paths set the tail, with six rounds on
average. Decoding is the part that does not scale, because k terms lie in up to k replica groups.

The changes below were switched on one after another inside the running nodes, in shuffled slices of
1.5 s for 60 s. The cluster had 16 two-core machines with one replica, which gives the fan-out of 48
machines with three, and 48 million triples. Times are inside the node. The first row is better than the
old code was, since its term cache also held what the other slices had received.

| | Rounds; messages | 16 clients: queries/s per node; p50; p99 in ms | 160 clients |
|---|---|---|---|
| None of these | 4.60; 11.2 | 51; 16; 38 | 179; 49; 124 |
| [Terms travel with rows](row-terms.md) | 3.97; 7.9 | 62; 13; 31 | 216; 40; 105 |
| Replicas follow paths | 3.58; 7.6 | 61; 13; 31 | 224; 38; 100 |
| Constants are found during the snapshot's round trip | 3.60; 7.6 | 64; 12; 30 | 219; 39; 103 |
| [Calls share packets](transport.md#fewer-packets-and-wakeups-under-load) | 3.56; 7.4 | 66; 12; 29 | 223; 38; 100 |

Two more changes were measured only together, by counts, with 12 nodes on one machine:

- A constant that is absent from the store, such as `"en"` in `LANG(?x) = "en"`, cost a round in every
  query, because absence cannot be cached. Constants of which only the text is read are no longer looked
  up. Messages to find constants fell from 0.45 to 0.24 per query.
- Row counts expired after 5 s, and the next query measured them one after another. That is rare at 500
  queries/s per node, but would hit most queries at the 20 per second of a 200-node cluster. They are now
  refreshed behind the query, missing ones are measured in one round, and range filters are estimated from
  the cached sample. Messages for estimates fell from 0.06 to 0.01 per query.

Rounds are not CPU. With 12 nodes on 8 cores, terms and paths cut the rounds from 3.9 to 3.1, and the rate
rose only from 3,714 to 3,774 queries/s with 32 clients and from 6,306 to 6,591 with 400 (one run each).

## What still grows with the cluster

Statement messages per query are 3.2 with 4 replica groups, 4.0 with 5 and 6.3 to 7.0 with 16, since a
step's subjects lie in more groups. Where messages dominate the cost, four times the machines therefore give
about twice the rate, not four times. The remedy is fewer groups per order: read replicas of the SPO order
on neighbouring groups, within a byte budget. That was not built; loads and the row-term cache would pay
for it.

| Idea | Why it was not built |
|---|---|
| Read at a guessed snapshot while the current one is confirmed | Under commits the guess is nearly always too old, and so is a replica's own position |
| Run the query where its first key is stored | Forwarding costs the message that it saves |
| Fetch independent stars at once | It would save one round in 4 of the 25 shapes, and none in the chains that set p99 |
| Resume queries on the network thread | Parking and waking carriers is about 12% of the profile, and the JDK has no public scheduler interface |

## Large queries

These run in stages on the replicas; see [distributed-joins.md](distributed-joins.md).
