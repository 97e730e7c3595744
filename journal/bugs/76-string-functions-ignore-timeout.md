# Bug 76: String functions outlived the timeout, a disconnect and /cancel

**Found by** an independent tester of limits (a model).

**How it showed.** With `timeout=2`, neither 1,000 calls of `fn:translate` on 10 MB nor one `fn:normalize-unicode` of 300,000 combining marks had ended after 20 s.

**Cause.** A program checked its deadline once per 1,024 rows, whatever a row cost, and some library calls take quadratic time.

**Fix.** Each call records the bytes of its operands in the `EvaluationFrame`, which checks the deadline and yields every 256 KiB.
Four library calls were quadratic:

| Call | Remedy |
|---|---|
| Unicode normalization of a run of combining marks | 413 beyond the work of one run of 10,000. Unicode's limit of 30 per run would refuse harmless text |
| `toUpperCase` of many `ß` (80,000: 2.8 s) | `CaseConversion` converts chunks, also for the text index |
| `toLowerCase` of many `İ`, or of a long word of `Σ` (20,000: 6.1 s) | The same. A sigma sees at least 32 characters on each side |
| `Pattern.compile` of a long text (80,000: 1.9 s) | An empty group before a long pattern disables the JDK's search table |

**Cost.** A few additions per function call of every expression. One linear call on one string still runs to its end.

**Tests.** In `ExpressionLimitsTest`, all cases of `oneRowWithALongStringChecksTheDeadline` and `takesLinearTime`, and
`refusesToNormalizeAVeryLongRunOfCombiningMarks`, failed before the fix.

**Scenario.** `guards-expression-timeout` failed on 0.2.0. It passes with 504 after 2.2 s and 413 after 0.4 s, and so does its control.
