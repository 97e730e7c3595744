# Replacing a graph by its difference, and undo

## Problem

A replacement retracted every old statement and added every new one. For identical input that tripled the versions, and put the whole graph in
the change feed.

## Options

The adds are spread over up to 16 nodes per loader, and the retractions are on one, so no loader's node sees both.

| Option | Verdict |
|---|---|
| Each session drops the adds that are present; the retracting session receives all adds to compute the rest | Saves staging too, but needs an exchange between sessions. A concurrent retraction of an unchanged statement would go unnoticed, and the graph would lack a statement of the input |
| The replicas drop each pair of an add and a retraction when they merge the load | Chosen. They merge anyway, and it serves `load`, `PUT` and `restore --graph` alike |

The replicas keep the dropped SPO retractions in a run that is never published, so conflicts are detected exactly as before.

Dropping is right only if the retracted statement exists, so `DELETE`/`INSERT` updates do not use it. It is also wrong on a replica that lacks
some segments: it would publish a retraction whose add it has missed, and the copy from a complete replica, which has neither, would never
cancel it. Such a replica keeps no rows where it is incomplete. The simulation now runs replacements too.

A `PUT` of at most 50,000 changes goes through the log, where a retraction is also the conflict check, and still writes both.

## Result

Twelve million statements replaced by the same ones; three nodes with `--cores 1` on a shared machine, one run each.

| | First load | Replacement | Disk before and after | Lines in the change feed |
|---|---|---|---|---|
| Before | 9.7 s | 16.6 s | 741 MB, 1,669 MB | 11,998,354 |
| After | 10.4 s | 15.7 s | 745 MB, 745 MB | 0 |

The time is about the same, since the old statements are still read, sorted and staged. The first option would save that.

## Undo

`revert` reads the versions after the target snapshot and compares each changed key at both snapshots on its replica, so its cost follows the
change, not the store. Undoing the retraction of 6 million statements took 13 s.

`restore --graph` uses the term IDs of the backup. Comparing cluster IDs would have been cheaper than comparing all terms, but refuses a
cluster that was restored from that backup, and would trust one that has lost its last commits and minted those IDs again.

## Blank nodes

Every parse gives new blank nodes, so an unchanged Relation Ontology had 7,836 changes, and a GO release with one new label 476,642.

| Option | Verdict |
|---|---|
| Derive labels from the structure at every load | Graphs of earlier releases, and of loads without `--replace`, would still differ once. Two loads into one graph would merge their nodes |
| Pair single nodes by similarity | Smaller differences, but a stored node may also occur in another graph, as after `COPY`. Pairing it with a node that says something else would merge the two |
| Pair whole connected components, if they are isomorphic | Chosen |
| Hash each node's neighbours in rounds | A list of n equal items needs n rounds over all nodes |
| Hopcroft's refinement, then pair two nodes of a class and refine again | Chosen. It never backtracks, so a very regular component can be paired wrongly. Each pairing is verified, and such a component is then replaced |

A node's statements can lie in different parts, and so on different nodes. The sessions return them to the loader, which sends them to the session that reads the graph; that reuses
the recovery from a lost session. They are signed for restricted users, who could otherwise store any term ID and read its term. The unused new labels still enter the lexicon.

Three nodes on a busy machine, one run each: the Relation Ontology now changes nothing. 800,000 statements, half of them with blank nodes, took 2.4 s to load and 2.8 s to replace, with one retraction for a new label.

## Edits during a replacement

An edit each second made every replacement conflict. Skipping the check was rejected: beside an edit of a label, the graph would end with both labels. Applying only the edits' difference would need
a record that publishes a load and a commit at once, and was not built. So the load starts again, stages its input, and takes a [reservation](serializable-updates.md#starvation) before it reads the graph.
With ten edits a second, the replacement above took 4.5 s, and as a `PUT` 3.0 s. No edit failed, and the longest took 1.2 s. A graph that takes over 10 s to read, stage and merge can still fail every time.

That record was built for [bug 109](bugs/0.4.0/109-replacement-always-conflicts.md). The second attempt remains for edits that exceed it.
