# Bug 62: Spill files filled the data disk

**Found by** an independent tester of limits (a model).

**How it showed.** 54 clients sorted a cross product on a node with 5,900 MiB free. The disk filled, and queries got 500 from a write to a mapped file.

**Cause.** The free space was checked only when a file was created. The files are sparse, so their unwritten parts counted as free.

**Fix.** A `SpillFile` checks the free space again for each 64 sectors that it starts to use. A process-wide count of unwritten bytes
was the alternative; it would miss loads, commits and other nodes on the same disk, which take space after a file is created.
The download of a `LOAD` had no check at all, and now leaves 256 MiB free, like a bulk load.

**Cost.** One `statvfs` call per 32 KiB that a query spills or per buffer that `LOAD` downloads. Any query that still grows its files gets 413 when the reserve is reached, not only the largest.

**Tests.** `SpillFileTest.stopsGrowingWhenOtherFilesHaveTakenTheDiskSpace` and `DownloadFileTest.leavesTheDiskSpaceThatCommitsNeed`
failed with the checks removed.

**Scenario.** On 0.2.0, `guards-spill-fills-disk` failed in one run; another left 28 MiB free, which it reports as SETUP. It passes with 1,023 MiB free and 413 for all 54 queries, and so does its control.
