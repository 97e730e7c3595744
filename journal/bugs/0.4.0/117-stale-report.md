# Bug 117: A report of a node's previous process released its snapshots

**Found by** an independent tester of the protocols between nodes (a model).

**How it showed.** Delayed progress reports of a killed process let the watermark pass an export on its successor, which was aborted.

**Cause.** Boot IDs are random, and any report with another one replaced the current report.

**Fix.** Heartbeats are numbered, and a report names the latest that its process has received. A report of another process counts only if it names a later one. This needs cluster version 5.
Ignoring the boot IDs that were replaced, which needs no format, was rejected: a leader that hears the new process first would ignore it for good after one late report.

**Cost.** A few bytes in each heartbeat and report. A restarted node may count one heartbeat later.

**Test.** `StaleReportTest`, and the scenario.
