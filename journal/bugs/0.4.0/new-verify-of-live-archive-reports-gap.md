# The verification of a running archive reported a gap

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** `backup --verify` failed for an intact archive if the listing of `archive/` took longer than two of its rounds. By the code, the verify job and a restore did too.

**Cause.** The listing of a directory is not atomic. In hash order it missed a record that was stored behind its cursor, and had the next one.

**Fix.** `ArchiveReader`, through which all of them list records, requests the unlisted predecessors of each record by name.
The listings of manifests and receipts need no change: only their last names are used, and an earlier last name is also correct.

**Cost.** One request for each real gap.

**Test.** `ArchiveReaderTest.findsTheRecordsThatWereStoredBehindTheCursorOfAListing` failed without the fix.
