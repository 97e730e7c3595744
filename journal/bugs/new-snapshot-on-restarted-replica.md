# A recently joined replica that restarts without a leader refuses remote reads (open)

**Found by** an independent tester of this release's fixes (a model). It is a regression: 0.2.0 answers.

**How it showed.** Seconds after five nodes had formed a cluster, three stopped and the remaining replica restarted. A query at a known snapshot got 503 on the fifth node.

**Likely cause.** `RecordApplier` knows no leadership from a `Reset` until the next `SetLineage`, up to a sixteenth of `retention` later. After a restart without a heartbeat,
`LeaderTracker.checkSharedHistory` then matches nothing. With a `retention` of 32 s the scenario passes.

**Why it stays.** No fix was attempted, for lack of time. A `Reset` that carries the leadership ID of its position may fix it.

**Test.** The expected failure `test_snapshot_on_restarted_replica`.
