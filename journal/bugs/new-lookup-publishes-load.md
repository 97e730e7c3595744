# The lookup of a load's outcome published the load

**Found by** an independent tester of the core (a model), who read the code and then aimed a pause.

**How it showed.** The leader was paused and cut off, and a joined load began under its successor. A loader whose endpoint had died reported to the old leader just after it resumed.
All loaders exited 0, but the replicas that had not yet sealed the load lacked it for good and served their ranges without it. Nodes gave different answers at one snapshot.

**Cause.** Two assumptions, each harmless alone:

1. A gateway asked for the outcome of an aborted load by submitting a publication without spans, because "publishing a closed load changes nothing".
2. A leader confirmed the abort of a load that it did not know, without any proof that it still led.

So the lookup reached the real leader while the load was open. Without spans, it passed the check of majorities, was not validated, and opened no gaps.

**Fix.** The lookup is the read-only `FIND_OUTCOME`. A leader calls a load closed only at a committed position; for a load beyond its log it appends the abort, which a deposed leader cannot commit.
The same holds for keep-alives and preparations, so the load now continues. "Nothing was loaded" requires an answer from a leader that has the position of the abort.

Answering `WRONG_NODE` for a load beyond the log was rejected: a mistaken load ID would then never get a final answer.
The other answers without a commit were read again, but [the lookup of keys](new-deposed-leader-denies-key.md) was missed. A publication that a deposed leader refuses leads to an abort, which is safe. `join` and `decommission` only repeat what its log has committed.

**Test.** `ReleasedLoadTest.aDeposedLeaderNeitherEndsNorPublishesALoadOfItsSuccessor` failed with "no client published the load". The tester's scenario failed before the fix and passes.
