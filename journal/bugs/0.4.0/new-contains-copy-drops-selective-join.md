# The copy for a second search omitted the join with the first, and timed out

**Found by** an independent tester of queries (a model), before the release. It was a regression of [the pruning of copies](new-contains-copies-double.md).

**How it showed.** One search selected one of 20,000 labels, and another searched its concatenation with each of 20,000 names. The query got 504 after 15 s. Before the pruning it took 2.5 s.

**Cause.** `PatternPruner` removed each join operand with an earlier copy that bound no variable of the `BIND`, however selective it was. The copy had 400 million rows.

**Fix.** `ContainsScopes` first rewrites the query with those operands. It prunes them only if that is refused, as when the result has over 64 searches.
A limit for each copy was rejected: the retained operands would count toward the limit of 256 and refuse queries that have an answer with pruning.

**Cost.** Up to five consecutive searches double the query again, and a longer query is rewritten twice. From about six, the copies still omit those joins.
A copy also omits a `LIMIT` unless its subquery sorts on all its variables, so a `CONCAT` of two such subqueries can time out. Before the pruning, that query got 400.

**Test.** `ContainsDifferentialTest.copyRetainsSelectiveJoinWithEarlierSearch`. Its first version crossed five `VALUES` blocks, which timed out before the pruning too.
The two remaining timeouts are the expected failures `search_copy_without_join` and `search_copy_without_limit`.

**Since 0.6.0** [a spool](../../search-spool.md) replaces the copies, with their refusals and expected failures.
