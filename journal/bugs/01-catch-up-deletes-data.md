# Bug 01: Replicas that catch up delete the only copies of a range

**Found by** independent testers of liveness and of the leads (models), with three scenarios: partitions alone, pauses
alone, and two restarts followed by one lost disk.

**How it showed.** Some ranges never returned. Reads of them got 503, also after a restart of all nodes, and `recover`
found no complete replica. No node logged a warning.

## Cause

A replica that has missed a load copies that load's versions from a peer. Once the peer has collected past the load, it
no longer knows which statements the load retracted. The replica then dropped the whole range, later loads included, and
began a full copy. Those later loads had been published because this replica had sealed them. Two replicas that did this
deleted both copies of a load that the third had missed. A replica with any earlier gap also refused to be a source, so
even replicas that together had everything could wait for each other forever.

## Fix

A copy now only adds versions.

- A peer that has collected the gap sends all its versions of the keys, with the oldest snapshot for which they are exact.
  `VersionReconciler` gives each key whose presence at that snapshot differs a version there. Every such version is true
  at its timestamp, so an interrupted copy does no harm, and no retracted statement returns.
- A peer serves the versions of a gap whatever loads it has missed before, because nothing after those is collected. So the
  replica whose first gap is the latest can always be completed, and then completes the others.
- The keys that were copied before a source failed leave the gap.

Every other place that deletes data was reviewed:

| Place | Before | Now |
|---|---|---|
| `Reset`, for a node behind the log | Dropped all statements. It jumped to the end of the log, and so discarded a sealed load that counted toward a majority (a lead; reproduced in the simulation) | Keeps the statements, opens a gap for the skipped positions, and skips only to the first retained checkpoint. The log is released only as far as a majority of each range is complete |
| Damage found while running (`reopenGaps`) | Dropped the file's key intervals as soon as any peer was reachable | Waits until peers report those keys complete and without known damage |
| Quarantine | A second one deleted the current directory | Renames it with a number |
| Upgrade | See [bug 5](05-upgrade-few-terms.md) | |
| A range that has moved away, and its unused shards | Dropped after a majority of the new voters has fsynced the switch | Unchanged |
| Damage found at the start, or that keeps the log from being applied | Drops the file's key intervals at once | Unchanged: the node cannot run otherwise. It counts as the loss of that disk |

## Options that were rejected

- Holding the watermark for reported gaps: a node that is down reports nothing.
- Not counting a replica with a gap toward a load's majority: it would still delete data, and loads would wait.
- Dropping only the versions up to the gap: it needs an atomic drop by timestamp in the store, and a node that dies in
  the middle has less than before.
- Importing the full copy as it is: each row would be stored twice until the node's last gap closes. So only the
  differences are written, unless the node has less than half of the rows.

## Cost

- A node behind the log replays the whole retained log, up to `max-log-size`, instead of jumping to its end.
- A full copy onto existing data looks up each key on both sides, and encodes the differences.
- A damaged file is repaired one round trip later, and not at all while no peer is complete.

## Tests

- `CatchUpTest` has four deterministic cases. Each fails on the old replica and sequencer code. Two early versions of its
  first case passed there: one restarted the node before a checkpoint had saved the drop, and in the other a small log
  turned the missed load into a `Reset`.
- `ReconciliationTest` compares reconciled stores with a model at every readable snapshot.
- `simulate --catch-up` has rolling outages with slow copies, and the checker `RetainedData` looks at all disks in every
  run. On release 0.2.0, 24 of seeds 0 to 99 fail: 9 in `RetainedData` and 15 in `Recovery`. With the fix, seeds 0 to 431 passed.

`liveness-partition-destroys-range`, `liveness-pauses-destroy-ranges` and `leads-catch-up-then-disk-loss` failed on 0.2.0
(the last in one of two runs), and pass now, as do their controls. A tester of the core (a model) reproduced the `Reset`
lead on real processes; that scenario passes too.
