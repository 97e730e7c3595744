# `recover` emptied the ranges of a survivor that was a learner

**Found by** an independent tester of the operator's tools (a model). It is a regression of the fix of [bug 86](86-gap-stops-collection.md), and was never released.

**How it showed.** One survivor was copying a range, and another had missed a load. `recover --apply` exited 0 and printed that everything up to timestamp 1002 was kept,
but a load of 1.5 million statements at timestamp 560 had lost 426,000.

**Cause.** `ReplicaSummary` repeated the rule by which a replica moves its store's watermark, and still assumed that any gap stops it. Since bug 86 a learner's does not.
The plan so chose a timestamp below the watermark. A compaction during the rewind moved every add up to the watermark, and the rewind removed them all as too late.

**Fix.** The report asks the store for its oldest snapshot, and the rewind refuses to go below it. Such a survivor is left out, like any other that has collected the timestamp.
Opening the files without a watermark would keep it, but only until its next checkpoint, which records the collection.

**Test.** `RangeMoveTest.aStoppedLearnerReportsTheWatermarkOfItsWriteAheadLog` failed without the fix. In the tester's scenario, `recover` now refuses and changes nothing.
