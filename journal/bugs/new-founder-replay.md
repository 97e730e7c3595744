# A founder that replayed its time alone never caught up

**Found by** an independent tester of the core (a model). The first half is a regression of [another fix](new-damage-dropped-unconfirmed.md).

**How it showed.** One node took a load and many commits, and the cluster then grew to three. The founder started with a damaged manifest, stopped applying the log, and after a restart exited with the advice to restore a backup.

**Cause.** It replayed the log from position 1, and two decisions took that old state for the present:

1. The publication named its lost seal, so it wrote no checkpoint until peers confirmed those keys. It asked no peer, because its state had one node, and its memtables filled before the others joined.
2. It rewrote its list of peers from that state, to an empty one.

**Fix.** A replica with full memtables asks the leader for the current nodes, whatever its own state says. The list of peers shrinks only once the node has applied a snapshot of an active leader.

**Test.** Both cases of `FounderReplayTest` failed without the fix, and the one with a restart also with only its first half. With 500 commits the memtables did not fill, and the test showed nothing. The tester's scenario failed, and passes.
