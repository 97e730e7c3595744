# Membership

## An emptied founder

A node that is started without `--join` on an empty directory creates a cluster. After a disk
replacement the same command therefore created a second one, which acknowledged writes.

| Option | Verdict |
|---|---|
| Require a flag to create a cluster | The only complete answer, but `server --data-dir DIR` must keep working, and a flag that stays in a unit file has the same fault |
| Keep a marker outside the data directory | Lost with the machine, and surprising in containers |
| Listen before creating | Chosen |

The first cluster knows the address. Its log voters call each member that the leader misses, and their
first seed unless a member has answered there, every 200 ms; nodes without a leader already call their
seeds and known peers. A node that would create a cluster listens for 2 s first. The first seed is needed
because the leader removes a node that stays away. `cluster start` skips the wait in a new directory.

An empty node that is cut off for those 2 s cannot tell its start from a first one. It creates a cluster,
and halts when a node of the first calls it as a member. Only a node that has always been alone does so:
a forgotten process of an old cluster must not stop a real one. For that, discovery calls now cross
cluster IDs. Not covered: a founder that was removed and is no voter's first seed, and a join list whose
nodes are all emptied and cut off together.

The first version passed a delay of `0s`, which the settings parser refuses. Only simulated tests had
run, so `cluster start` was broken for eight minutes.

## A failing replacement

Voters changed from {A, B, lost C} through {A, B, C, C'} to {A, B, C'}. The middle step needs three of
four, so the failure of C' there stopped the log for good. An unresponsive voter now goes first, once its
replacement has caught up: {A, B} needs the same two nodes as {A, B, C} did. Joint consensus would also
survive the loss of B in that step if C was only paused; the step lasts one tick, and we did not build it.

## Decommissioned nodes

A removed node was forgotten, so one that was down during its decommission joined again. It cannot be
refused just for being unknown, because nodes that were removed for their silence may return. A
decommissioned node now keeps its entry, in a new state. A list of IDs would be cleaner, but changes the
stored form of every checkpoint; a new enum constant does not. A join names all identities in the data
directory, or a damaged identity file would be a way back in.

## Seed 5608

The guess had been a retention period that expired before a resubmission. Tracing the seed at b24b50b
showed two other causes. The leader lost power, restarted and won the election; a gateway compared only
the leader's identity, so it waited out its attempt of 1 s. Meanwhile the log's byte limit (256 KiB there,
with checkpoints of 17 KiB) had released the position of that attempt, and the outcome index was cut with the
log, so the leader could not rule out a duplicate and refused for 10 s.

Heartbeats now carry the term. The index keeps released IDs, which still prove absence. Only a commit that
was ordered and released before its resubmission ends as unknown. Keeping the log longer instead would have
run into the byte limit at which the leader refuses writes. Each half of `ResubmissionTest` covers one cause.

## Protocol versions

The opening end of a connection sent its version and got no answer, so only the accepting end could name a
mismatch, once per attempt. Both ends now send one, which costs a round trip per connection. Version 1
just closes the connection, and is reported as the likely cause.
