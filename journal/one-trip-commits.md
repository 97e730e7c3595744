# One trip through the log per commit

## Problem

Most commits have new terms. Such a commit sent its terms through the log, waited until a replica had
minted them, looked them up, and then sent its statements through the log. One with retractions also
asked the voters for a snapshot. That is two fsyncs on each voter, three requests to the leader and
four wakeups of the request's thread.

## Options

| Option | Verdict |
|---|---|
| One record with terms and statements, resolved when it is applied | Works only where every node has the whole lexicon: an SPO replica cannot learn an ID from a shard that it lacks |
| Keep two trips, and batch the terms of concurrent commits | Saves messages at peak, but no latency, and the batch makes commits wait for each other |
| A separate ID space for the terms of commits, assigned by the leader | The leader never sees a load's staged terms, so a load and a commit could give one term two IDs |
| The leader predicts what the shards will mint (chosen) | The shards stay the only authority, and it works with any placement |

## How the prediction works

A shard is a sequence, and a term's ID is its index in it. The gateway's lookup, which it needs anyway,
now also returns the size of each absent term's shard and the replica's position P. If no later batch
touched that shard, the size is the index. If only predicted batches did, the leader knows the next
index, and a window of their hashes shows that none had the same term. The leader then appends the
terms and the commit back to back. The term record carries the predicted IDs: replicas start their
search there, and halt if they mint anything else.

In the first design, a load's batches and the terms of updates with variables in their templates were
opaque to the leader. A commit whose lookup was older than such a batch took the old two trips: 4 to 10% of
the commits in a scaled-down working day. [No batch is opaque](#no-opaque-batches) any more.

## What went wrong: the fallback fed itself

The fallback's own batch is opaque too, and spoils the lookups in flight for its shards. With 4 new
terms per commit and 140 commits in flight, each fallback would cause about 9 more, so one load batch
would end predictions for good. The first version knew that: it appended a fallback batch only if some
batch without a commit had arrived after the lookup, and otherwise asked for another lookup.

But it also limited a commit to three lookups, after which the commit interned its terms separately.
That looked harmless on three nodes, where under 0.3% of the commits needed a second lookup. On nine
nodes at 2,000 commits/s and with no load, it closed the loop: per 5 s there were 5,068 predictions,
2,588 fallbacks, 1,377 repeated lookups and 82 separate batches. Any finite limit has such a second
stable state at some rate. Now there is none, and terms go ahead only if a separate batch touched one of
their own shards, or the lookup is older than the leader's window. No fallback can cause another.
Nine overloaded nodes on 8 cores then predicted 96 to 98% of the commits, with 9 to 16 repeated lookups per 100.

## No opaque batches

On 48 machines, updates with `WHERE` made commits repeat their lookup 1.3 times on average, and after a
change of leader 100 commits per second took 1 to 5 s for 25 s. Each opaque batch made the commits in
flight fall back, their batches spoiled further shards, and those victims could only retry.

`CommitTraffic` reproduces the repetitions in the simulator: a round trip of 3 ms, 4 new terms per commit, a
quarter of the commits interning their terms first, and 10 staged batches per second. It does not reproduce
the seconds of latency, probably because it charges no CPU time, so that retries lengthen no queue.

| 12 nodes | Repeated lookups per commit | p50, ms | Messages per commit |
|---|---|---|---|
| Before, 2,000 commits/s | 0.48 | 27.8 | 18.2 |
| Before, 7,000 commits/s | 0.95 | 31.2 | 15.5 |
| Before, 2,000 commits/s, after the loss of the leader | 0.53 | 28.5 | 17.3 |
| Now, 2,000 commits/s, with or without that loss | 0 | 17.6 | 15.1 |

| Option | Verdict |
|---|---|
| Placeholders for `WHERE` updates alone | Built, because it saves them a trip. Loads would still start the loop |
| Admit opaque batches in bursts, and let their victims retry without a fallback | No loop, but a fifth of the commits would pay a second round at one burst per 100 ms. Not built |
| A batch reserves one ID per submitted term, and duplicates leave holes | A shard would no longer be a dense sequence: new formats for the lexicon, its copies and backups. Not built |
| Trust equal fingerprints to be equal terms | One collision would make the leader's count wrong, and halt every replica on a committed record |
| The leader drops the terms whose fingerprints have occurred since their lookup (chosen) | Every term that enters the log is new, so counts are exact without holes. A collision costs its term one more lookup |

A loader looks its terms up anyway. Its reference now comes with the shard sizes, the position of that lookup,
and 8 bytes per term, none of which is logged. If fingerprints match, a `SkipStagedTerms` record before the
reference lists them. The loader's final lookup finds the dropped terms, or submits them again.

A lookup is repeated only if one of its own terms was minted meanwhile, or if it is older than the leader's
[window](#the-leaders-window). A refusal appends nothing, so it cannot
cause another. A new leader starts with an empty window, which costs the commits that waited for it one
lookup each. Rebuilding the window would need the fingerprints in the log, to save one round after an election.

## No lookup round for new terms

On 48 machines the lookups were then the largest share of all calls: 15,600 per second for 2,000 commits, or
7 per commit, because each term goes to the group of its own shard.

| Option | Verdict |
|---|---|
| The leader looks up for all commits of a round | A third of the calls, all on the busiest node. Not built |
| Lookups ride on the log's batches and reports | No calls, but two round trips in place of one. Not built |
| Fingerprints in the log, which every node follows | 8 bytes per loaded term in the voters' logs and on every commit's path. Not built |
| The leader's window reaches back to the gateway's copy of the lexicon | Minutes of a load's terms on the leader, lost at each election. Not built |
| Gateways poll the hashes of each shard's newest terms every 2 s (chosen) | The answer is a lookup at a position, up to 2 s old, which the leader checks like any other |

A stale lookup misses the terms of the last commits, such as the literal that the next revision retracts. The
leader therefore keeps its recent term records and fills in those IDs itself, after comparing the bytes.

A tail takes 8 bytes per term, within an eighth of the term cache. It continues whatever prefix of the shard
the node has, and a shard whose tail does not fit is looked up as before. So is a term that exists and is not
known locally. A node polls only while it has more such terms than there are ranges to poll.

| 48 simulated nodes, 2,000 commits/s with 4 new terms each | p50, ms | p99, ms | Messages for terms, per commit |
|---|---|---|---|
| Lookups | 19.1 | 23.4 | 5.0 |
| Tails | 16.0 | 19.1 | 0.2 |

After an election the tails are too old for the new leader, and lookups return for up to 2 s.

That version did nothing on real clusters: 24 machines still made 3 lookups per commit. The simulated lexicon
had been small enough to fit into the tails whole. Reading the code gave four causes.

| Cause | Change |
|---|---|
| Tails started at index 0, so a lexicon above 20 million terms exceeded their limit | They continue the read copies. A test now uses a lexicon that exceeds the limit |
| A replacement retracts terms of the last minute. Their hashes were in the tails, which proved nothing | A tail also holds each term's index. That gives an ID, and the copies' recent terms confirm its bytes |
| Polls ran on the three background threads, behind compactions | They run on the I/O threads |
| An update with variables looked up the constants of its `INSERT` template at the snapshot | Constants that are only inserted travel with the commit |

A node without a copy of a shard still asks its replicas, unless the whole shard fits into a tail.

## The leader's window

The window first kept each large batch as a sorted array. A commit searched every array after its lookup, and a
large batch scanned all their terms. Both costs grow with the lag of lookups, which grows when the leader is
busy. That is the likely reason why 48 machines loaded 500 million triples in 172 s, where an earlier build on
another cluster took 107 s: 40 batches per second would have taken over half of the control thread. The loaders
also hold about 4 million terms between lookup and log, which was the size of the window.

Consecutive batches now share a Bloom filter, and the window takes 1/32 of the heap: 16 million terms with 6 GB. One
hash table of all fingerprints was not built: a cache miss per term would cost more than the old scan whenever the lag is short.

| CPU time in a scratch loop, one run on a busy machine | Before: per batch; per commit of 7 terms | After |
|---|---|---|
| Batches of 25,000 terms, lookups 2 million terms old | 14.5 ms; 168 us | 3.5 ms; 3.1 us |
| Batches of 5,000, the same lag | 12.8 ms; 568 us | 3.1 ms; 6.6 us |
| Batches of 5,000, lookups 200,000 terms old | 1.4 ms; 34 us | 0.4 ms; 1.4 us |

## No snapshot for a write that reads nothing

`DELETE DATA` needs a base snapshot only to decide an abort. The gateway submits its applied position
as the validated one. If nothing that the commit retracts has changed since then, it is valid for any
later base as well. Only if the leader's window has a hit does the gateway ask for the current
snapshot and validate from there, so a commit acknowledged before the request began cannot abort it.
At most 0.3% of the commits took that path.

The first design let the leader use its own snapshot as the base. A refusal would then not be final:
a delayed earlier attempt could be admitted after the client had been told 409.

## Checks

Simulated clients commit with placeholders for terms that other clients and staged batches also draw,
and a third of them without a base. The IDs that appear in the log join the bijection that
`UniqueTermIds` checks against all lexicon replicas. A leader that was changed to ignore staged batches failed
1 of 20 seeds.
