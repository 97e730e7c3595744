# A disk that drops confirmed log writes loses acknowledged commits (open)

**Found by** the project's own records, and reproduced by an independent tester of the core (a model).

**How it shows.** One of three voters is down. The device of another loses its last 200 ms in a power loss, and both restart while the
leader is paused. They served 20 of 29 acknowledged commits.

**Why it stays.** It is the rest of [bug 08](08-rolled-back-voter.md), which shows that the two voters cannot tell this run from one in which they must serve.

**Test.** The expected failure `test_dropped_log_writes`.
