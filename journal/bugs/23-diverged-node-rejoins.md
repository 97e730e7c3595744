# Bug 23: A node with commits that the cluster lacks rejoins, returns wrong terms, and halts the intact nodes

**Found by** an independent tester of the leads (a model). A tester of the core (a model) later showed that a node without
any range could put IDs of the lost history into a commit.

**How it showed.** After a rollback of a voter had lost some commits, their other holder returned once the log was cut. It
rejoined without a warning and returned other terms for 81 of 200 objects. One insertion through it halted both other
nodes, again at every start.

## Cause

A node's history was checked only by the log hash at its position, so only while the log had that entry. A `Reset` was sent
without a check, the node kept its lexicon, and the copy continued each shard from the local term count.

## Fix

- The log records its `Lineage`: for each leadership a random ID and its first position. The node saves the last ID that it
  has applied. A voter sends a `Reset` only if the two agree.
- A node ignores the heartbeats of a leader until `HistoryGuard` has established that its history is a prefix of that
  leader's log. Without a leader it gets no snapshot and submits nothing, so its lexicon reaches no answer and no commit.
- The leader gave up its leadership for 10 s whenever a node's position was not in its log. It now does so only if the node
  is ahead and the cluster has committed nothing since the fork. Otherwise it tells the node, which stops.
- A lexicon shard is continued from a peer only after the digests of their common prefix agree.

## Reads by other nodes

At first, other nodes only avoided an unconfirmed node. In the simulation they read its lost commits when no other replica answered.
Now each routed read, copy of a gap, listing of lexicon files and stage names the leadership that its sender follows. A node answers only if that is
one that it has applied or followed, and the sender is [not past its end](new-snapshot-after-elections.md).

Refusing reads until the first accepted heartbeat would miss a node that was cut off and never restarted. Reading only from nodes that have reported to the
current leader would delay all reads after each election. The chosen check costs 24 bytes per request, and a replica that has heard of the current leadership from nobody no longer serves even old snapshots to nodes that have.
`DivergedNodeTest.answersNoReadOfAnotherNodeBeforeItIsChecked` failed without it.

## Options that were rejected

- Digests alone, as the note suggested: they miss lost commits without new terms, and a node that copies no shard.
- Dropping the lexicon on a `Reset`: it deletes the only copy of the lost commits, and breaks the rule of
  [bug 1](01-catch-up-deletes-data.md).
- Raft terms as the IDs: rolled-back voters can elect two leaders in one term.
- Serving no range until the history is confirmed: several lookups use the local lexicon whether it is served or not.

## What remains

- This lineage had the last 1,024 leaderships, and trusted a node whose position was before them. [Both have changed](../lineage.md).
  In two drafts of the test for that, the node stopped as it should: it was a log voter, or the log still had its position.
- A wrongly predicted term ID from any other cause still halts the replicas: applying it would give wrong answers.

## Cost

One log record per leadership and per checkpoint. A node that has missed two leaderships follows the leader one heartbeat
later. The checkpoint of the replica has version 2.

## Tests

`DivergedNodeTest` lets the node return to a log that is shorter, longer or cut, after a restart or a partition.
`DivergedLexiconTest` gives a node the shards of another cluster. On the old code that test fails, and so does the case of
the cut log; the other four cases passed there too, and guard the changed check.

`leads-diverged-node-rejoins` passes, but shows nothing now: since the fix of bug 8, its rolled-back voter is caught, and the
two nodes do not serve. A copy that rolls back both of them fails on 0.2.0, and passes now, as does its control: the
returning node stops with the reason. The core tester's scenario of the node without a range passes too.
