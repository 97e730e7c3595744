# Bug 21: One load deletes the reject file of another

**Found by** an independent tester of loads (a model).

**Symptom.** Of two concurrent loads with `--skip-invalid`, one printed "see rejected-lines.txt", but that file did not exist.

**Cause.** Each load opened the file at its start. The one that had created it deleted it at its end if it was empty, and the other
then appended to the unlinked file.

**Fix.** `RejectFile` opens the file at the first skipped line and never deletes it. At the start it only checks that the path is
writable. It costs nothing.

**Test.** `LoadCommandTest.concurrentLoadsShareARejectFile` failed without the fix.

**Scenario.** `loads-reject-file-deleted` failed on 0.2.0. It passes, with its control.
