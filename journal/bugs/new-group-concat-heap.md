# Concurrent groupings with `GROUP_CONCAT` ended a node

**Found by** an independent tester of fixes (a model), as a remainder of [the partitions' arrays](new-partition-arrays.md). 0.2.0 has it too.

**How it showed.** With `--memory 256m`, 24 to 64 concurrent queries with `GROUP_CONCAT` over about 60,000 groups ended the node with status 3.

**Cause.** The tester's heap dump of 109 MiB showed two holders outside every account. With a full pool, `PartitionBuffers` kept up to 256 rows in each of 64 partitions without a reservation,
and it never counted the headers of its blocks: 14 MiB. And each chunk of text, from 256 bytes on, became a spill file with 256 locks: 518,000 objects.

**Fix.** The buffers reserve their blocks' headers, and pass on at once the rows that get no reservation. A spill file has at most one lock per sector. The two changes were not measured separately.
The other objects of a spill file are still not counted.

**Cost.** With a full pool, threads wait more often for a partition. Eight concurrent groupings of three kinds took 1.4, 4.0 and 3.3 s, against 1.6, 3.9 and 3.5 s before, in one run each.

**Test.** `PartitionBuffersTest.keepsNoBlockWithoutAReservation` and `SpillFileTest.aFileOfOneSectorTakesLessHeapThanOneOfMany` failed without the fix.

**Scenario.** With 64 clients, the node ended in one of three rounds before the fix, and in both of the tester's; now in none of ten. As before, all those queries exceed their timeout of 8 s.
Four rounds of the tester's scenario pass.
