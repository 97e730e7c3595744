# Bug 30: A load reports "nothing was loaded" although it is committed, and a pause of 8 s fails a load

**Found by** an independent tester of loads (a model).

**Symptom.** When the first node's responses were lost, or it was paused while a load was prepared, the loaders ended with "the loaders
have begun two different loads; nothing was loaded". Sometimes all their statements were visible.

**Cause.** It is shared with [bug 12](12-restarted-joined-loader.md) and [bug 83](83-joined-load-fails.md). Each node that a loader
reported to had its own `LoadGroup`, which began its own load. The failure of an unused load was taken for the outcome of the used one.

**Options.**

1. Record the group's name in the log with `BeginLoad`. That changes the stored log records and cluster metadata.
2. Host the group on the leader only. That makes two hosts rare, but not impossible: a change of leader loses the group.
3. Let the loaders hold the decision. A load needs all of them anyway, so one can decide at no cost in availability.

**Fix.** Options 2 and 3 together.

- A `GroupLoad` is a load ID and the processes for which it was begun. A node offers one only to shard 0, which keeps the first. Other
  shards are told only of a load that a member has reported.
- A group that hears of another load than its own aborts its own, forgets that outcome, and resumes the reported one.
- A response names its load, and a loader ignores one about any other. A loader that gives up by itself says "nothing was loaded"
  only if it has never reported staged data.

**Cost.** One more round trip at the start of staging, and no shard stages until shard 0 has answered. The leader seals and publishes joined
loads, and writes their audit event. A load that was offered but not chosen stays open until `load-timeout` if no loader returns to its node.

**Tests.** `LoadFaultTest.returnsToANodeWhoseOwnLoadWasNotChosen` failed without the fix. Its first version passed without it, because
it counted offers, of which one node can send several. `commitsDespiteAFault` kills, pauses and cuts off three roles in four phases; its pause holds
back only the loaders' requests. Without the fix, the pause of the leader in the preparing phase failed the load, and 12 cases did not reach their trigger,
which then had to be a response of the failing node.

**Scenarios.** `loads-failed-load-visible` and `loads-paused-node-fails-load` failed on 0.2.0. Both pass, with their controls.
In 22 further loads on real processes, the leader or the endpoint was killed, paused or cut off in a random phase; all committed.
