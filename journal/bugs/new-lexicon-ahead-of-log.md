# A power loss kept terms of entries that it discarded

## Symptom

A reader suspected it, and `LexiconFaultTest` reproduced the state: with fsyncs of 50 to 400 ms, a node recovered 100 terms and a position before their entry.
If the cluster then lost that entry, the history check would pass, and the node would keep IDs that are minted again for other terms. We did not run that second step.

## Cause

The lexicon has a manifest of its own. A checkpoint wrote it at once, while the write-ahead log was still syncing and before the statement manifest, which holds the position.

## Fix

The lexicon's flush waits for the write-ahead log. The checkpoint first appends the applied position, since copied terms can belong to entries of which the node got only that.

That was not enough if a crash interrupted the checkpoint and the write-ahead log was then damaged: `LexiconFaultTest` recovered 1,000 terms at a position that had 500.
So the start also truncates each shard to the terms that the checkpoint counts or the replay names, durably and before it applies anything else.
Dropping those shards instead would make the node depend on a peer's copy. The cost is a rewrite of each affected shard, which was not measured; without damage, only a crash
in a checkpoint during a copy causes one. A node with the only copy at first kept the terms, since putting its files back must restore them.

## The only copy

`UnreplicatedLexiconTest` found three cases in which kept terms made replicas mint different IDs, and halt:

| Case | First fix |
|---|---|
| A lookup finds a kept term, so commits use it without a log record. After the cluster had grown, a restart truncated it | Count kept terms in the checkpoint |
| With a replication factor of 1, the target of a move had copied the shard before those terms | Truncate if the node has peers and the checkpoint's write-ahead log file. Truncating only moving shards failed, because the lost end of that log may hold the start of the move |
| The same, but that file is lost too | None: it looks like an old manifest whose successor may be put back |

One rule replaced those exceptions: every start truncates, after saving the removed terms in an undo log (`RemovedTerms`). Each truncation begins a generation of the lexicon,
which the checkpoint names. A checkpoint of an earlier generation gets its terms back, and so does one whose truncation a crash interrupted. `RemovedTermsTest` cuts the power at each disk operation of both.

| Rejected | Why |
|---|---|
| Truncate without saving | One start on an old manifest would destroy the only copy of committed terms |
| Truncate once the log contradicts the terms | Commits may have used them by then |
| Restore whenever a shard is shorter than the checkpoint's count | If the node has minted the IDs again meanwhile, the counts fit and the terms are wrong |
| Digests of the shards in each checkpoint | Each checkpoint would read up to 1,023 stored terms of each shard |

Remaining limits: an only copy with a damaged block in a shard that must be truncated refuses to start. The files of an only copy are never deleted.

## A missing undo log

An independent tester (a model) started a single node on old `statements`, `wal` and `log` directories, committed, deleted `removed-terms.*`, and put back the directories of another generation.
The counts fitted, so the node started with IDs that named other terms. With the files it was right.

A fix was built, but changed the checkpoint's format too late for 0.4.0. The checkpoint held a hash of each shard's last term, which the start compared.
A file with the current generation was rejected, since it cannot tell an old lexicon from one that was copied from the peers.
