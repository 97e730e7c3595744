# A power loss kept terms of entries that it discarded

## Symptom

A reader suspected it, and `LexiconFaultTest` reproduced the state: with fsyncs of 50 to 400 ms, a node recovered 100 terms and a position before their entry.
If the cluster then lost that entry, the history check would pass, and the node would keep IDs that are minted again for other terms. We did not run that second step.

## Cause

The lexicon has a manifest of its own. A checkpoint wrote it at once, while the write-ahead log was still syncing and before the statement manifest, which holds the position.

## Fix

The lexicon's flush waits for the write-ahead log. The checkpoint first appends the applied position, since copied terms can belong to entries of which the node got only that.

That was not enough if a crash interrupted the checkpoint and the write-ahead log was then damaged: `LexiconFaultTest` recovered 1,000 terms at a position that had 500.
So the start also truncates each shard to the terms that the checkpoint counts or the replay names, durably and before it applies anything else. It needs no format change.
Dropping those shards instead would make the node depend on a peer's copy. The cost is a rewrite of each affected shard, which was not measured; without damage, only a crash
in a checkpoint during a copy causes one. A node with the only copy at first kept the terms, since putting its files back must restore them.

## The only copy

Kept terms are harmless on a single node, and a later copy of the shard includes them. `UnreplicatedLexiconTest` found two cases in which replicas then minted different IDs, and halted:

- A lookup finds a kept term, so commits use it without a log record. After the cluster had grown, a restart truncated it. The start now counts kept terms in the checkpoint.
- With a replication factor of 1, the target of a move had copied the shard before those terms. A node with peers now truncates too, if the checkpoint's write-ahead log file exists, which shows that no later manifest does.
  Truncating only moving shards failed the test, because the lost end of that log may hold the start of the move. The cost: after an operator replaces both `statements` and `wal` by old copies, putting them back also needs the lexicon.

Always truncating was rejected: an old manifest beside an empty write-ahead log looks the same, and one start would destroy the only copy of committed terms.
Truncating once the log contradicts the terms is too late, since commits may have used them.
