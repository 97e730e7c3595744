# Read copies could use terms that a truncation had removed

**Found by** reading the code for [bug 104](104-damaged-lexicon-block.md). It was shown on the lexicon's classes, and not on real processes.

**Cause.** A truncation, as by `recover`, leaves the removed runs in their file until a quarter of it is unused. A read copy fetches whole files and used all their runs, although those IDs are minted again for other terms.

**Fix.** The listing of a file omits the removed runs, and a copy uses only the listed ones. The message is the same; both nodes need this release. There is no cost.

**Test.** `TermFileSetTest.ignoresTheTermsThatTheSourceHasRemovedFromAFile`.
