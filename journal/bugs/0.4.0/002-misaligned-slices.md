# Backup tasks joined slices of different values

**Found by.** Independent testers of the read path and of updates (models).

**How it showed.** Five healthy nodes answered 3 of 1,870 large joins wrongly, with status 200. Beside a slow node, an update with `NOT
EXISTS` deleted 70,209 statements that did not match.

**Cause.** `ScanSlicer.cutScan` dropped the intervals in which a scan had no keys, and `selectSlice` grouped the remaining parts by their
list index. If one scan of a join by value had a key range, its slice i covered other values than slice i of the other scan. The original
task merges all slices and was right. Two or more backups each joined some slices alone. No differential test made a task late.

**Fix.** A scan by value keeps an empty part for each interval, so all scans of a stage have the same slice bounds.
`StageCoordinator.getAdaptationCount` counts divided backups, split partitions and replanning, so that a test can assert that each ran.

**Cost.** None: a backup may get a slice in which one scan is empty.

**Test.** `AdaptiveStagesTest` compares random joins with the rows of one node while it forces divided backups, split partitions, repeated
attempts and replanning. Without the fix its case of three nodes lost a row; the case of five owners passed.
