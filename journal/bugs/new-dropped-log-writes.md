# A disk that drops confirmed log writes loses acknowledged commits (open)

**Found by** the project's own records, and reproduced by an independent tester of the core (a model).

**How it shows.** One of three voters is down. The device of another loses its last 200 ms in a power loss, and both restart while the
leader is paused. They served 20 of 29 acknowledged commits.

**Why it stays.** A restarted voter now [asks all nodes](../witness-poll.md). Here no reachable node has the commits, and the two voters cannot tell this run from one in which they must serve.

**Test.** The expected failure `test_dropped_log_writes`.
