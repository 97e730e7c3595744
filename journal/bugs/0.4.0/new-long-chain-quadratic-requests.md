# The requests of a backup grew with the square of its chain

**Found by** an independent tester of backups (a model), before the release. It was a regression of [the check of the whole chain](new-backup-extends-damaged-older-backup.md).

**How it showed.** On SeaweedFS, with 200 new triples in each backup:

| Earlier backups | Requests of 0.4.0, one backup earlier | With the bug | Fixed |
|---|---|---|---|
| 10 | 1,112 | 6,924 | 4,548 |
| 20 | 1,751 | 19,420 | 8,414 |
| 40 | 3,029 | 63,522 | 16,136 |

**Cause.** Each of the 64 term indexes of backup K lists an object of each of the backups 1 to K, and `FrameReader.verifyIndex` asked for the sizes of all of them. `backup --verify` uses the same method, and had that square in 0.4.0 too.

**Options.** The finder proposed to check no sizes, since the index that wrote a frame reads it. That misses a chain in which a backup of a diverged copy has replaced one in the middle: no index of that directory lists the objects that the later backups need.

**Fix.** An index checks only the sizes of its objects in the previous backup's directory. A backup reuses only frames that the previous one lists, so the frames of a replaced backup reach later ones only through its successor, which fails that check or lists a missing index.

That argument missed two replaced backups in a row, the second without changes. Another independent tester (a model) showed that `--verify` then passed a chain that could not be restored.
An index now checks the latest other directory that it lists. `fixed/test_replaced_backups_pass_verification` failed without that.

**Cost.** A backup still sends about 390 requests for each earlier one, against 64 in 0.4.0. The bytes of the indexes that it reads still grow with the square, because each term index lists all earlier term frames.

**Test.** `FrameReaderTest.requestCountOfAnIndexIsIndependentOfChainLength` failed without the fix, with 14 requests instead of 4. Its other test keeps the check of the previous backup.
