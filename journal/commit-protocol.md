# Commit protocol

## Problem

A commit of 25 triples touches about 40 ranges in three index orders and the lexicon. It must be
atomic for readers on every node, durable on a majority of each of those ranges, and must not put
locks in readers' way, because query p99 under commits is the number that matters most.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| Raft per range with two-phase commit | Not built. The prototype figures that preceded the project put it at about 6 cores for 2,000 commits/s (40 ranges, two phases, 40 us per proposal). A failed node also forces an election in every range that it led | Rejected |
| One log, acknowledged when the log commits | One fsync less on the commit path, but the promise names a majority of each touched range | Rejected |
| One log, acknowledged when the touched ranges report | Built | Chosen |

## Decisions inside that design

**The leader decides before it appends; the log is opaque.** The alternative was to run conflict
checks and deduplication in the replicated state machine. Then the conflict window and the outcome
table (1.2 million entries at 2,000 commits/s for 10 minutes) would be part of every Raft snapshot.
Instead, both are indexes of the retained log, and the retained log starts with a checkpoint record.

**The sequencer never aborts.** Its window holds 64-bit hashes of statements. A hit, a base snapshot
older than the window, a leader change and a bulk commit all give the same answer: validate up to
this position. The gateway then reads the SPO ranges. That is one code path instead of two, a hash
collision cannot cause a false abort, and the 409 can name the statement. An abort costs one more
round trip than a direct refusal would.

**One store per node, not per range.** With a store per range, a split has to share or rewrite
files, and a query has to open a cursor per range. With one store, ranges are metadata and a node has
one applied position, which makes a progress report a few numbers plus a list of gaps.

**Gaps are the one repair mechanism.** A new replica, a missed bulk load, a missed staged term batch
and a node behind the retained log all open a gap. Two hazards came up in the design:

- Copying only the missed load is wrong once the source has collected it: a retraction in the load
  and the add that it shadows are both gone from the source, and the local add would survive. The
  source refuses such a copy, and the node then drops the span and copies all of it.
- If large term batches needed only a majority of replicas, two replicas could each miss a different
  batch and wait for each other. Batches are therefore staged on all replicas, or else logged.

**All terms of a commit count as touched.** The gateway cannot tell from a lookup hit whether the
term is durable on a majority yet, so the acknowledgement waits for the lexicon ranges of every
minted or templated ID in the commit. The price is that a commit needs those ranges' majorities even
for old terms.

**A key is bound to its request in the log.** The outcome of a keyed request is stored inside a wrapper
with a 64-bit digest of the request and the one bit that decides between 201, 204 and 404. A new component
in `Commit` would have made earlier logs unreadable, and a record of its own would have doubled the entries.
Taking 32 bits of the transaction ID for the digest needed no new format, but left both too short.

**Pull, not push.** Nodes fetch the log with a held request. That batches under load, applies
backpressure without extra messages, and leaves the server with no state but a cached filter.
Large clusters use [relays and streams](relays.md) on top of that.
