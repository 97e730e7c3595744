# A filter of all terms on the leader

## Problem

At full size a commit made 8 calls for its terms, the most frequent call in the cluster, and waited 8 ms for the slowest. A message costs such a machine 215 us of CPU time.
The [tails of the shards](one-trip-commits.md#no-lookup-round-for-new-terms) did nothing there: they continue a read copy of the lexicon, which no gateway has at that size.

A commit has two kinds of unknown terms. For a new one it needs a proof of absence. For an old one it needs the ID, and only the term's bytes prove an ID right.

## Options

Estimates for 48 nodes, 14 replica groups and 2,000 commits/s. Only the last was built.

| Option | Calls per commit | Latency | Why not |
|---|---|---|---|
| The whole lexicon on dedicated gateways | 0 | -8 ms | 118 GB each, and clients must prefer them |
| An index from hashes to IDs on dedicated nodes | 0 or 1 | -4 to -8 ms | Equal hashes must count as equal terms, or the ID needs the same scatter as its check. A safe hash takes 11 to 16 bytes per term, so 17 to 50 GB |
| The shards answer straight to the leader | 8 | -1 hop of 3 | 16,000 more messages/s on the leader |
| Lookups travel with a relay's batches and reports | 0 | +9 ms | They wait for a round and for the slowest of 8 replicas, without a choice |
| The relay batches lookups, one at a time per member | 4 to 5 | +1 hop | At this rate a batch has under two |
| Replicas check the absence while they store the commit | 0 | None | The commit is then conditional in the log, and no replica can apply it before all shards have answered |
| A filter on the relays | 1, and the old terms' | -4 ms | The same memory as on the leader, and one more round trip |
| **A filter on the leader** | The old terms' | -8 ms without old terms | |

## Design

The leader builds one Bloom filter per shard by polling the 32-bit hashes of its further terms. A filter is a lookup at a position about a second old, which the leader's window of recent terms
completes, as it does any lookup. If the filter may have a term, the leader tries its recent records, and otherwise refuses at once. The gateway then looks all terms up.

That refusal costs a round trip, so the gateway predicts it. It keeps a score for each role of a term: predicate, column, and added or retracted. Terms of added statements start as new, and those of retracted ones as old.
A role that fails one time in five is looked up first.

The filter takes 12 bits per term and a quarter for growth. With less heap it goes down to 8 bits, and below that the leader has none, which its heartbeats say. So 6.5 GB of heap cover 2.4 billion terms.
The limit was half of the heap until a new leader at full size reached it, and had 1 MB left for requests. It is three eighths now.
A filter that is full is read again from the start. Meanwhile, and after an election, commits look up everything.

The first version used Guava's filter. On 48 machines with 12 billion triples it was incomplete 8 minutes after the load, and took 80% of the voters' CPU samples.
A split block filter has replaced it: an addition to 300 MB takes 63 instead of 780 ns on the development machine, for twice the false positives.

### Why it was missing after a large load

At full size the filter of 3 GB was complete only three to five minutes after the load. Large shards were not read while a load was open, since it might outgrow their filters again.
All three dedicated voters then read the whole lexicon, each at 9 million terms/s, of whose time two thirds were additions on one thread.

| Change | Effect |
|---|---|
| During a load, a full filter is replaced by one with four times its terms, up to the heap's share | It follows the load, which mints 4 million terms/s. All readings total 4/3 of the last |
| The responses of the replica groups are added in parallel | About 2.5 times the rate (estimate) |
| Only the leader builds a filter | A third of the replicas' work, and the followers keep their heap. A new leader has none for about two minutes (estimate) |

The leader could instead add the fingerprints of the staged terms that it admits, without any read. That would need a second path for the same filter, with counts that depend on uncommitted entries.

## Figures

`CommitPathBenchmark 48 costly-packets`, 12 unknown terms per commit, 2,000 commits/s and 4,000 snapshots/s, 1 or 2 s of one seed. Calls include hedges.

| p50; p99 in ms; calls for terms | Lookups | Filter, 12 new terms | Filter, 6 new and 6 old |
|---|---|---|---|
| Quiet | 21.0; 26; 7.8 | 17.1; 21; 0 | 20.6; 26; 4.8 |
| `stalls:28` | 33.3 to 36.4; 64 to 70; 8.1 to 13.6 | 27.0; 52; 0.2 | 31.3; 59; 9.5 |

With [the shorter rounds](leader-peak.md#a-zone-down) too:

| p50; p99 in ms; calls for terms | Lookups, long rounds | Filter, 12 new terms | Filter, 6 new and 6 old |
|---|---|---|---|
| 201 nodes | 27.5; 51; 14.8 | 23.8; 45; 0.2 | 26.3; 42; 11.8 |
| With `stalls:28` | 47.2; 81; 22.0 | | 45.6; 82; 12.0 |
| And a zone down | | | 59.2; 105; 11.5 |
| 501 nodes, quiet | | 34.3; 74; 1.2 | [41.7; 96; 10.2](leader-peak.md#direct-commits-on-501-nodes) |

**A commit that retracts old terms keeps its lookup round.** `bench` is mostly of that kind, with about half of its terms old, so the filter halves its calls and gains it 1 to 3 ms.
Under 1% of the submissions were refused.

[On 48 machines](tentative-delivery.md#a-first-comparison-on-separate-machines), `bench` made 3.7 calls per commit with a complete filter, against 6.2 in 0.5.0.

## Checks

Two faults were planted: the leader ignores the filter's answer, or does not lower the lookup's position to the filter's. In both, a replica in `TermPredictionTest` halts at a term that has two IDs.

## What remains

The filter halves the calls of `bench`, to 3.2 per commit, and does not reach one. An old term needs its bytes, and no one machine has room for those: even 16 bytes for each of 1.6 billion terms exceed the leader's disk.
With 12 billion triples the filter has 2.8 GB. After the leader's zone was killed, the new leader needed 127 s to build its own, 39 s of them with that zone down.

One call would save little anyway. On 48 machines the whole lookup takes 2.5 ms and one of its calls 2.4, so only an answer on the gateway or the leader would be faster.
The leader has the terms of the last 45 s, but a gateway cannot know which those are without a further index, and real retractions are seldom that young.
A curation tool that reads a record and changes it through the same node already finds its terms in that node's cache.
