# A word search of `STR(?o)` lost IRIs and typed literals

**Found by.** An independent tester of derived data (a model).

**How it showed.** `FILTER(bif:contains(STR(?o), ...))` returned only strings once its property was large enough for the text index.

**Cause.** The index ranks only strings, and its result became the key range of the scan, although `STR` lets other terms pass.

**Fix.** `TextSearch.findWordMatches` adds the ID intervals of all IRIs and typed literals if the filter applies to them.

**Cost.** Such a filter tests every object of its property that is not a string.

**Test.** Three new conditions of `TextSearchTest.agreesWithScan`.
