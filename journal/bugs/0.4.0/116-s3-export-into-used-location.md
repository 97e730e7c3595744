# An S3 export accepted a location that was in use

**Found by.** An independent tester of assumptions about outside services (a model).

**How it showed.** An export to `exports` succeeded above the earlier one in `exports/monday`.

**Cause.** S3 lists everything below a further `/` as common prefixes, which `S3Store.listNames` ignored.

**Fix.** The listing includes them, as that of a directory includes subdirectories. It omits the key by which a console represents an empty directory.

**Cost.** None.

**Test.** `S3StoreTest.listsSubdirectoriesButNotTheKeyOfTheDirectory` failed without the prefixes.
