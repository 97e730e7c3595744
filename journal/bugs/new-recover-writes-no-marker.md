# A survivor that lacked a file at its first start quarantined its only copy

**Found by** an independent tester of fixes (a model). 0.2.0 does the same.

**How it showed.** Two of four nodes were recovered. One started without its statement manifest, and renamed its whole store to `*.damaged`. Queries got 503, and putting the manifest back did not help.

**Cause.** As [after an upgrade](new-upgraded-only-copy.md), the node had a peer and no marker `unreplicated`, because only a running node wrote that.

**Fix.** `recover --apply` writes the marker before it changes anything else. It refuses damaged survivors anyway, so the marker blocks no start that it has planned.

**Cost.** None.

**Test.** `SurvivorHistoryTest.aSurvivorThatLacksAFileAtItsFirstStartKeepsTheOthers` failed before.
