# A recently joined replica that restarts without a leader refuses remote reads

**Found by** an independent tester of this release's fixes (a model). It is a regression: 0.2.0 answers.

**How it showed.** Seconds after five nodes had formed a cluster, three stopped and the remaining replica restarted. A query at a known snapshot got 503 on the fifth node.

**Cause.** `RecordApplier` knew no leadership from a `Reset` until the next `SetLineage`, up to a sixteenth of `retention` later. After a restart without a heartbeat,
`LeaderTracker.checkSharedHistory` then matched nothing. With a `retention` of 32 s the scenario passed.

**Fix.** A new node gets a `LineageReset`, which carries the lineage at its position. It is a new variant because write-ahead logs of 0.2.0 hold `Reset`.
A reset to a checkpoint needs none, since a `SetLineage` is the next record.

**Cost.** Up to about 30 kB per join.

**Test.** The case without an election in `LeaderlessReadTest` failed before the fix. The tester's scenario failed before it, and passes now.
