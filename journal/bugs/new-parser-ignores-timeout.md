# Long queries ignored their timeout while they were parsed

**Found by** an independent tester of clients (a model). It was the known issue `long_query_timeout`.

**How it showed.** With `timeout=2`, there was no response within 12 s for 30,000 `BIND`s, 100,000 projected or grouped variables, `SELECT *` over 90,000 variables, or 80,000 `FROM NAMED` clauses or described IRIs.

**Cause.** Thread dumps show two kinds of quadratic work in Jena: a linear search of a list before each addition, and a scope check that visits all earlier elements of a group for each `BIND` or `SERVICE`.

**Fix.** `ParseDeadline` checks the deadline every 64 steps. A step is a token, a variable of `*`, or a visit of a `BIND` or `SERVICE`. The shape cache passes a timeout on, where it would have cached it as a syntax error.
An early limit on variable names was not chosen: it would miss the graphs, and could refuse long updates that work today.

**Cost.** One reading of the clock per 64 steps, only on a miss of the shape cache. The time is still quadratic, up to the timeout. The translation to algebra was [fixed later](new-translation-ignores-timeout.md).

**Test.** The six cases of `LongRequestTest.checksTheDeadlineWhileItParses` failed without the fix. On a real node, 17 kinds of long query now end within 3.1 s with `timeout=2`, and nine within 15.3 s with `timeout=15`.
