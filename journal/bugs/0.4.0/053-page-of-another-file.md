# A page of another index file passed its checksums

**Found by.** An independent tester of derived data (a model).

**How it showed.** After one page of a text index file was replaced by the same page of another file, filters lost rows with status 200, and
the index was not rebuilt.

**Cause.** The checksum of a block covered its contents and its index, but not its file. The checksum of a page of row terms covered only
its contents.

**Fix.** Each block's checksum includes that of the file's first block, which has Lucene's header with a random segment ID. That needs no
extra bytes and survives a rename, which a file name would not. A page of row terms includes a random ID of its file and its index.

**Cost.** The text index has format 3, and is built again once after the upgrade.

**Test.** `TextIndexTest.blockOfAnotherFileFailsItsChecksum` and `PageFileTest.aPageOfAnotherFileOrPositionReadsAsEmpty`.
