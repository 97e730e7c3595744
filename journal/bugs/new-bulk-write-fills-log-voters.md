# A restore filled the disks of log voters that held no range

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Three nodes with 50 MiB free were joined by three with large disks, which took all ranges. The small ones stayed three of the five log voters.
A restore of 24 small increments, or a load while a replica was down, ended all three with status 70.

**Cause.** Those terms travel in the log, and the [check of free space](new-load-fills-low-disks.md) looked only at the voters of ranges.

**Fix.** It requires a majority of the log voters too.

**Cost.** Such a cluster refuses every bulk write, also one that would have staged its terms. The choice of log voters still ignores free space.

**Test.** `LogVoterDiskSpaceTest` and the tester's scenario failed without the fix.
