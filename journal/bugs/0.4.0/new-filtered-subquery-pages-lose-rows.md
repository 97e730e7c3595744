# Pages over a sorted subquery lose rows if another operator follows it

**Found by** an independent tester of answers (a model). 0.4.0 behaves the same.

**How it showed.** The pages of `SELECT * { { SELECT ... ORDER BY ?name ?gene } FILTER EXISTS { ... } } LIMIT 5000 OFFSET n` had 21,328 to 30,191 of 40,000 rows. `MINUS`, `OPTIONAL` and joins do the same.

**Decision.** This is no bug: SPARQL does not keep the order of a subquery, and the manual of 0.4.0 promises consistent pages only for a result that is itself sorted on all its variables.
The newer sentence about aggregates in sorted subqueries could be read as more, so the manual now says that `ORDER BY` belongs in the `SELECT` that has the `LIMIT`.

**Not built.** The outer slice could sort again by the subquery's keys. Each such query would then compute all its rows before it returns the first.
