# A cancelled export wrote into the next one

**Found by.** An independent tester of the protocol between nodes (a model).

**How it showed.** A second export to the emptied location succeeded with statements that had been retracted before it started.

**Cause.** The marker, the results and the files had the same names in every export, and an existing file or result was adopted.

**Options.** The job's ID in the file names was rejected. Every late file would then be added to a finished export, whereas an equal name makes most of them fail, and nodes of two releases would write each file twice.

**Fix.** The marker and the results have the job's ID, and each write checks the marker. In a directory the check follows the temporary file, which an emptying deletes too. An existing file counts only if its text is equal. Before `_SUCCESS`, the listing must have exactly the files of the tasks, which they count from cluster version 5 on.

**Cost.** One `HEAD` for each S3 write. S3 has no write that depends on another key, so a `PUT` that was in flight before the emptying, arrives after the next export has ended, and has a name that this lacks, still adds a file.

**Test.** The three cases of `SharedStorageJobTest.anExportAdoptsNoFileOfAnotherJob` failed without the two comparisons.
