# A sorted `SELECT *` with `LIMIT` refuses a later search

**Found by** an independent tester of searches and loads (a model), before the release.

**How it showed.** A search in a nested `OPTIONAL` or `MINUS` got 400 after `{ SELECT * { :a :p ?u } ORDER BY ?u LIMIT 2 }`, and the right answer with `SELECT ?u`.

**Cause.** [`SortedSlices`](new-contains-extra-candidates-in-minus.md) expects a projection, at most below a `DISTINCT`. Jena compiles none for `SELECT *`.

**Fix.** None was attempted before the release.

**Test.** The expected failure `search_after_sorted_select_all`.

**Since 0.6.0** [a spool](../../search-spool.md) replaces the copies, with their refusals and expected failures.
