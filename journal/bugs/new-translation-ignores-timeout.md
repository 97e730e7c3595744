# Long queries ignored their timeout while they were translated

**Found by** a developer (a model), from a lead that [the fix of the parser](new-parser-ignores-timeout.md) left. Release 0.2.0 has the bug too.

**How it showed.** Sixty kinds of generated request ran with `timeout=2` on a node with `--memory 800m`, once each on a busy machine.

| Query | Before | After |
|---|---|---|
| 15,000 `UNION` branches and 30,000 filters | over 60 s | 2.5 s |
| 9,000 triple patterns with a filter each | 46 s | 2.1 s |
| 800 `BIND`s and 50,000 filters | 24 s | 2.0 s |
| 800 `OPTIONAL`s and 50,000 filters | 12 s | 2.7 s; 3.7 s in a second run |
| `VALUES` with 40 rows of 9,000 variables | 8.4 s | 2.1 s |
| `VALUES` with 3 rows of 100,000 variables | over 9 s, even with the checks | 413 in 0.1 s |

The first guess, an exponential case of nested `EXISTS`, paths or subqueries, was wrong: those ended in time.

**Cause.** Nothing between the parser and the planner checked the deadline. `FilterPushdown` rebuilds a pattern for each condition,
`AssignmentInliner` copies each condition for each `BIND`, and Jena adds a row to a table in time quadratic in its width.

**Fix.** `CompilationDeadline` counts the steps of the parser, the rewrites and the translation. It is a scoped value, which replaces the state of `ParseDeadline`.
A parameter would have had to pass through about twenty classes, without being kept by any cached result. The parser applies the limit on variables to each row of `VALUES`.

**Cost.** One reading of the clock per 64 steps and per rewrite, only on a miss of the shape cache; not measured. A translation that times out is no longer cached,
so a retry needs a longer timeout. The limit on a row also holds in a subquery of a `SERVICE`.

**Long lists.** Jena's transformer collects the arguments of a function or `IN` in quadratic time, in a private method that `Algebra.compile` calls too.
The deadline is checked between such passes. With 200,000 members and ZGC, `timeout=1` took 5.3 s; with 450,000 and `--memory 4g`, `timeout=2` took over 60 s.
A limit on lists would refuse queries that work today, and a split list would evaluate a random operand several times.
So the parser nests the arguments of a long call in groups of 1,024 (`ArgumentGroups`), which translation flattens. The test is `long_list_timeout`.
A node that runs a stage also translates without a deadline, but only what its coordinator has already translated.

**Test.** The three cases of `LongRequestTest.checksTheDeadlineWhileItTranslates` and `refusesAWideValuesRowBeforeItParsesTheRest` failed without the fix.
One case at first passed without it, because the parser alone used up its timeout.

**Long lists, again.** That test failed now and then on a busy machine. A profile showed that the translation of the list made about eight linear passes without a check,
which took 0.9 to 2.2 s there: a request with `timeout=1` was translated to its end. Three of these passes now count a step per member.
`checksTheDeadlineWhileItTranslatesALongList` failed without them.
