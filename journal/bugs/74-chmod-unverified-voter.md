# Bug 74: One dead node and a `chmod` on another stop the cluster (open)

**Found by** the project's own records, and reproduced by an independent tester of liveness (a model).

**How it shows.** One of three nodes is down, and another restarts after a `chmod` of its files. It is unverified, and waits for the first.

**Cause.** A new change time of the log's files counts as a restored copy.

**Why it stays.** The suggestion was to identify a file by its inode number and birth time. But `cp -a` and `rsync -a --inplace` write an older
copy into the existing files and set their modification times back. They leave the inode numbers and birth times, and change only what `chmod` changes. What
the peers know of the voter ([bug 08](08-rolled-back-voter.md)) exposes such a copy only if a reachable peer has heard of a later state, and the
one that has may be the node that is down. So ignoring the change time would turn a restored directory, which loses nothing today, into a lost
commit. This was reasoned from the code; nothing was built.

**Test.** The expected failure `test_chmod_unverified_voter`.
