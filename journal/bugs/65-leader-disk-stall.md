# Bug 65: a stalled disk on the leader stopped all writes

Found by independent testers of the core and of liveness (models), who blocked one node's fsync calls.

## Cause

The followers committed without the leader's fsync, so the leader kept its role. Once 64 MiB waited for its own disk, it refused every write. Nothing looked at disks: a node that answered heartbeats counted as healthy.

## Fix

`SyncMonitor` knows the oldest pending fsync of a node. After 10 s the node logs it, sends no more progress reports, fails `/health` and hands over the leadership.
The cluster then treats it like any silent node: it is suspected, not waited for, and repaired after `repair-delay`. It returns as soon as the fsync does.

Halting the node would have been simpler, but a hiccup of shared storage would then end all nodes at once, and a process in a blocked fsync may not exit.

Cost: a lock and a clock reading per fsync and per report.

## Tests

`StalledDiskTest`, which also checks that fsyncs of 2.5 s cause no election. Scenarios `core-leader-disk-stall` and `liveness-stalled-leader-disk`.

## A disk that blocks writes

An independent tester of this fix (a model) blocked the leader's `pwrite` too, as a frozen file system would. No thread then reached an fsync, so nothing
counted as stalled. `SyncMonitor` now also times each write of up to 256 KiB, and each opening, truncation and renaming of a file. That costs two short locks per write.
`ChannelFileTest` checks only that the calls are timed, and failed before the fix; the tester's scenario shows the handover.
