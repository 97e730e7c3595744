# Bug 81: export, check and the feed fail on adjacent long literals

**Found by** independent testers of the operator's tools and of guards (models).

**How it showed.** With 1,100 literals of 70 KB, `export`, `check`, `GET /data` and `/changes` always got 413.

**Cause.** `QuadWriter` and `TermCheck` decoded a fixed 1,024 statements or IDs at once, and the lexicon refused a batch over its limit.

**Fix.** The lexicon returns a prefix instead of refusing; see [bug 50](50-long-terms-exhaust-heap.md). `QuadWriter` writes term by term from reserved
parts, and waits for memory much longer than a query. `TermCheck`, the text search and the term cache use `Lexicon.visitTerms`, which skips the text of a
long term. So the check of IDs no longer compares the kind in the ID of a term over 256 KiB.

**Test.** `SmallHeapTest.readsBackLongLiteralsFromOtherNodes`. Both scenarios failed on 0.2.0 and pass. The test of `SmallHeapTest` failed without the fix.
