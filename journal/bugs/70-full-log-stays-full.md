# Bug 70: after the log was full, writes stayed refused for up to `retention` / 16

Found by an independent tester of the core (a model). A test for bug 22 then met it without any fault: with `max-log-size = 1m` it took 112 s, and 11 s after the fix.

## Cause

The leader appended the checkpoint that releases the log only after a sixteenth of the retention period or of the byte limit. A full log takes no writes, so only the timer was left.

## Fix

A step is also due when the log exceeds its limit by more than two steps and a part of it can be released. Without that margin, a log at its limit would get a checkpoint with every heartbeat.

## Tests

`FullLogTest`. Scenario `core-log-full-after-recovery`.
