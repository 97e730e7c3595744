# New bug: A compaction wrote more than it had reserved

**Found by** an independent tester of storage (a model), as a lead.

**How it showed.** A disk had 3 MiB free, below the 4 MiB that compactions must leave. In a test, a compaction of two loads with 63,712 bytes wrote 93,024.

**Cause.** A compaction reserved the size of its input. History files and the output of a minor compaction have Bloom filters, which the segments of loads and major compactions lack. Rows of a load also gain timestamps.

**Fix.** The input size is only the first reservation. `OutputReservation` knows the size of each file before it is written, and reserves any excess.
If the account refuses that, the job deletes its files, and for 10 s only jobs of at most half its size run. Once the watermark has passed the history, the job writes none and fits.
A written file also leaves the reservation at once; it counted twice until the job ended.

**Rejected.** An estimate that includes the filters is no bound, because merged rows can compress worse. It would also refuse the compactions that drop their history, which are those that free space.

**Cost.** One `statvfs` for each file beyond the first reservation. Near the floor, a refused job is encoded again every 10 s, and its statements stay in more slices until then.

**Test.** `LsmStoreTest.aCompactionWhoseOutputExceedsItsInputStaysAboveTheFloor` failed before the fix.
