# After a rollback of the devices, a time names another snapshot (open)

**Found by** the project's own records, as the remainder of [bug 48](048-time-after-start-from-copies.md).

**How it shows.** A single node's device is saved. The node commits, and a read names a later time. After a rollback of the device, which loses that commit, the time names the earlier snapshot.

**Why it cannot be detected.** The node has the files and the clock of one that lost power when the device was saved. A clean stop proves nothing either, since the device may be saved while the node is stopped.
So the times from the last record to the restart are refused either after every full stop, or after none.

**The attempt.** `LineageCoordinator.forkTimeline` abandoned those times at every start but the founding. `test_time_after_device_rollback` then passed.
Five cases of `CommitHistoryTest` and `RestartedTimelineTest` failed, all for promised answers after a plain restart: a time during the stop, and the time of the last commit before it, which the change feed shows.
It was not kept, because every ordinary restart would break programs that name such times.
