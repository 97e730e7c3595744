# A repeatable full-size run

## Problem

[The run of 0.5.0](full-size.md) used a generator, a driver and probes that were written for it. The project's own tools could not repeat it:
`bench` had 25 shapes, whose plans and columns every node soon had; its commits changed seven predicates, so most queries ran speculatively;
the graph of `generate` would take about 25 bytes per triple and replica, too much for disks of 24 GiB; and the phases of a load came from method traces on one machine.

## Queries

| Question | Options | Choice |
|---|---|---|
| Expected answers of thousands of shapes | A reference store; comparing repetitions; evaluating each tree on the generator's functions | The last. Every link is computable in both directions, so the driver holds no triples. 2,000 of the shapes are compared with Jena in `ShapeTest` |
| `LIMIT` without a total order | Always sort by all columns; accept any valid choice | The second: the rows must be among the candidates, and their sort keys the first ones. Sorting by all columns would force the store to decode every candidate |
| Commits to the predicates that queries read | Revisions for every kind of entity; triples that join with nothing | Each commit also replaces one unconnected triple of a random predicate. That defeats any shortcut by predicate. Answers still change only through annotations, so a shortcut by key is tested by those alone |
| Hubs | No limit; ten times the usual limits | The second. With in-degrees of exponent 2/3, one key in 55 that is drawn by degree has over 1,000 times the mean, and the largest have millions of edges. The driver would spend seconds on their answers. So the largest hubs are **not** covered |

An answer must name the revisions that it was computed from. A filter or a limit could remove all rows of a protein at one revision and not at another, and then the driver could not tell which it had.
Therefore conditions on annotations stand only inside `OPTIONAL`, and a shape with a limit reads only the annotations of its constant.

At 12 billion triples, a query has 6 patterns on average, and 14% read annotations. 29% have no row; the median is 2 rows, the mean 25 and the p99 500. 4% of the draws exceed the limits.
Drawing a query and computing its answer takes the driver 20 µs at the median and 120 µs on average (60,000 draws).

The first comparison with Jena took 7 minutes. Its filter placement splits a basic graph pattern before ordering it, which makes cross products of shuffled patterns. Without it, 4,000 shapes take 13 s.

The answers of the eight large joins take 12 CPU seconds at 120 million triples, and about 20 CPU minutes at 12 billion, for each state of the loads. No cluster should wait for that,
so they are computed ahead and kept as digests. The driver also keeps only the digest of each result.

## The graph

Measured on one node of 0.5.0, in bytes per triple:

| Profile | Triples | Statements | Lexicon | Sum |
|---|---|---|---|---|
| Standard | 20 million | 12.8 | 9.8 | 22.6 |
| Repeated long texts, and numbered IRIs for activities and authors | 3 million | 10.9 | 2.9 | 13.8 |
| | 24 million | 11.3 | 2.6 | 14.0 |
| | 120 million | 11.7 | 2.3 | 14.0 |
| **Compact**: repeated long texts, and 14 letters instead of UUIDs | 120 million | 11.8 | 4.6 | 16.4 |

The first variant was built on the guess that each doubling adds a bit to an ID in each of three orders, or 0.38 bytes. It adds 0.15. That graph would have been lighter than the 18 bytes of the run of 0.5.0, and its loads would have minted fewer terms.
The compact profile should take 17.3 bytes at 12 billion on one node. On many nodes the standard profile took 6% more than its extrapolation, which suggests about 18.

It has the same entities and edges as the standard one, but each kind of long text has 1,024 values. Titles, names and IRIs stay distinct. The price is that long texts always hit a cache of terms.

`generate` took 0.92 µs of user time per triple, and takes 0.52 µs since it writes bytes into reused buffers (30 million triples, one run each, on a busy machine). Its output is unchanged.
12 billion triples in 300 s on 48 machines therefore need 0.45 of each machine's 8 cores.

## The script

| Question | Options | Choice |
|---|---|---|
| Phases of a load | Method traces; the status page; CPU time by thread name | The last. It needs nothing from the build, so it also measures older ones, and phases that overlap. The replicas' merge shares the `background` threads with compactions, which blurs its end beside commits |
| The bare network | A closed loop in the script's process, as before; an open loop in its own process | The second. A closed loop takes one sample per stall, and the script's sampling held the interpreter's lock |
| The length of the working day | Fixed, with a paced load; until the load has ended | The second. A night takes 2 to 11 minutes, depending on the build, and a paced load hides its speed |
| A contended driver | Flag it; omit it | Both. Spare drivers keep their cores busy for a second before each step, and those with the most withheld time stay out |

## What remains

The script has run with 0.5.0 and 0.6.0 in network namespaces of one machine, with TLS and HAProxy. The compact profile's size at 12 billion is an extrapolation.

| Gap | How to close it |
|---|---|
| The largest hubs | Give such queries a `LIMIT`, and check each returned row by itself. That needs the inverse of `Identifiers.formatIri` |
| Commits that change the answers of other predicates | Give a second kind of entity a revision, such as a trial's status and interventions |
| Latency by receiving node behind a load balancer | Read HAProxy's log, or a response header that names the node |
| The time from a restart to the first acknowledged commit | `--down-time` measures only until `/health` answers |
| Nightly replacements of a graph | `generate` needs a release that differs from an earlier one in a given share of its triples |
