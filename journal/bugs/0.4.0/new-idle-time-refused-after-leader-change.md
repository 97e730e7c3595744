# A change of leader made the times of an idle period impossible to restore

**Found by.** An independent tester (a model), who reviewed the fix of bug 47. No release had it.

**How it showed.** With `--retention 1h`, no commit for 70 s and a restart of the leader, a restore to a time in the idle period got 400: the source's clock had jumped, or the source was down. Neither was true.

**Cause.** A new leader records a jump if the last time in the log is over a minute old. On an idle cluster only checkpoints had a time, every sixteenth of `retention`. The fix of bug 47 refuses every time within a recorded jump.

**Fix.** The leader records the time once the last one is 40 s old. That exceeds the default interval of checkpoints, 37.5 s, so the default settings get no additional record.
Starting the new leader's clock from the last announced time was rejected: a single node, or a cluster whose nodes all restart, has none.

**Cost.** With a longer retention, an idle cluster writes a log record, and its archive a record, every 40 s. An idle cluster that has no leader for over 20 s may still record a jump, which begins up to 40 s before the outage.

**Test.** `IdleClockTest`, which failed without the fix.
