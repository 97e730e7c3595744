# New bug: A leader with a stalled disk resigns although no successor can be elected

**Found by** an independent tester of the core fixes of 0.3.0 (a model). It came from the fix of [bug 65](65-leader-disk-stall.md),
and was in no release.

**How it showed.** While the fsyncs of the leader and of another voter of three blocked, every query got 503 from about 11 s on.

**Cause.** A leader whose disk had stalled always handed over. An election needs the fsynced votes of a majority, so none followed.

**Fix.** Such a leader first appends a record, and hands over only once that is committed, which shows that a majority can
fsync. The suggestion, to count the voters that still report, was not taken: a voter falls silent only 10 s after its own
stall began, which may be later than the leader's.

**Test.** `StalledDiskTest.aLeaderStaysWhileNoSuccessorCouldBeElected` fails without the fix. The tester's scenario failed
before it, and passes now, as do its control and the two scenarios of bug 65.
