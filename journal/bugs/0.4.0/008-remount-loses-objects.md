# A brief remount lost objects of a job that succeeded

**Found by.** An independent tester of assumptions about outside services (a model).

**How it showed.** After an unmount of 0.2 s, an archive had a gap and reported no problem. An export had 59,762 of 80,000 statements under `_SUCCESS`.

**Cause.** The marker was checked once for each task, and every write resolved its path again and created missing directories.

**Options.** Checking the marker by its path after each write was rejected: the mount may have returned by then. One descriptor for a whole task would keep the file system busy, and Java cannot create a link or a directory relative to one.

**Fix.** Each operation of `DirectoryStore` opens the location once, and checks the marker, writes the temporary file and syncs relative to that descriptor. The link uses paths, but can succeed only where the temporary file is. An object counts as absent only beside the marker. An export compares the listing with the files of its tasks before `_SUCCESS`.

The first fix still failed a verification whose first attempt met the empty mount point, with "holds no backup". `JobFaultTest` found that with 2 of 12 seeds. The request now checks for a backup, and the job takes a later absence for an outage.

**Cost.** A few more system calls for each object. The store needs `openat`, which Linux has.

**Test.** `DirectoryStoreTest` swaps the directory between and during writes; its three cases for that failed without the marker. `JobFaultTest` reads back exports, backups and the archive after remounts.
