# Checking answers while the graph changes

## Problem

The driver must check every answer at billions of triples and tens of thousands of requests per
second, while commits and loads change the entities that the queries read.

## Options

| Option | Outcome |
|---|---|
| Hold the graph in the driver, or run Jena beside the store | Not built: memory grows with the graph, and Jena's parse alone is about 100 us per query |
| Commit only to triples that no query reads | Not built: it checks nothing about snapshots, and spares the store all merging of versions on the read path |
| Replay commits by `Nunatak-Snapshot` | Not built for `bench`: other stores have no such header. `verify` does this |
| Try every combination of in-flight commits | Not built: exponential in the entities read, exactly when the store stalls |
| Let the answer name the revisions that it read | Chosen |

A protein's revision number determines its annotations, so the expected rows follow from the
revisions in the answer, and each revision is bounded by what was confirmed and attempted. Loads are
few and ordered, so the driver tries each possible number of loaded deltas.

Inverse lookups without storage come from an invertible permutation of edge slots followed by a
monotonic map to targets: the sources of a target are the preimages of one interval.

## Numbers

On 20 million triples and a busy 32-vCPU machine, drawing an interactive query and computing its
answer took 6 to 189 us by shape (median 17 us), and an analytic answer at most 108 ms. The generator
wrote 1 million triples in 1.5 s including JVM start, and 20 million (2.8 GB) in 17 s, of which most
was system time for new page cache.

Mean result sizes are 1 to 64 rows by shape and the largest is just under 1,000. At most 8% of the
draws of any shape are rejected as too large.

## Wrong guesses

- ZGC was meant to keep driver pauses out of the latencies. On this virtual machine it spent 3 to 6 s
  of system time at start-up, so the driver uses G1 with a 5 ms pause goal.
- `disease-literature` first used the path `mentions/encodedBy` with a bound object. Fuseki took 4.8 s
  for it, against at most 0.32 s for the other shapes in the same run, which would have decided
  the throughput comparison by one optimizer gap. It now uses two triple patterns.
