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

Listening was not enough. [Bug 09](bugs/09-second-cluster.md) added the marker outside the directory for peers on one
machine, and requires a join list for all others.

The first version passed a delay of `0s`, which the settings parser refuses. Only simulated tests had
run, so `cluster start` was broken for eight minutes.

## Failures during a change of voters

The leader A replaces the voter C by D. It cannot know who else has just failed: a voter that was wiped
100 ms ago still counts as responsive. A configuration takes effect when it is appended, so one that
cannot commit cannot be taken back either.

| Between {A, B, C} and {A, B, D} | Quorums | C is lost, D fails | B is lost, C returns |
|---|---|---|---|
| {A, B, C, D}, at c011a3e | Any three | Stops until D returns | Recovers |
| {A, B}, our first fix | AB | Serves | Stops for good |
| Half a vote each for C and D | AB, ACD, BCD | Serves | Recovers |
| Joint consensus (chosen) | AB, ACD, BCD | Serves | Recovers |

The first fix assumed that {A, B} needs the same two nodes as {A, B, C} with a silent C, and that a step
of one tick is too short to matter. Both were wrong. A silent C may return, and the window includes the
time to notice the loss of B. Simulation seed 3614 at 7c1f575 hit it.

Half votes were not built. They cover one replacement, but growth from one voter to three or from three
to five would still pass through an even count. A joint configuration needs a majority of both sets, so
by construction it survives whatever both survive. `VoterChangesTest` checks that for all subsets of
failed nodes. `VoterReplacementTest` destroys A, B or D at every 5 ms of a replacement; with the first
fix, the cases of A and B fail.

- Both sets share the stored list of voters, with a separator between them. A second field would have
  changed the formats of the log's segments and state file for an entry that lives 100 ms.
- The leader reverts to the old set if the new one has lost its majority or omits a leader that should stay.
- A query still probes one set: the old one, since any next leader needs a majority of it. That does not
  hold for the entry that ends a [snapshot delegation](snapshots.md), so none starts in a joint configuration.
- At first the committed voters were reported as the union of both sets. A cluster that grew from one voter to three
  then looked fault-tolerant while it still needed its founder, and 12 tests failed. Now the old set is reported.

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
