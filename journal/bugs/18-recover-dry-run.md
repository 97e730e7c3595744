# Bug 18: A dry run of `recover` upgraded directories

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After "Nothing was changed" on directories of 0.1.0, that release took them for damaged ones.

**Cause.** The report opened the files as a start does, which converts the checkpoint, cuts torn records and deletes unused files.

**Fix.** The report opens them through `OverlayDisk`, which keeps all changes on the heap, and without background work. A read-only mode in
each of the four kinds of files would have had to follow every later change of their recovery. `--apply` raises the version of `identity` before it converts anything.

**Cost.** None.

**Test.** `SurvivorHistoryTest.plansWithoutWriting`, which failed on the old classes, and `OverlayDiskTest`.

**Scenario.** None covers this half. A dry run on killed nodes of 0.1.0 left the names, contents and change times of all files as they were.
