# `A OR NOT B` was evaluated as `A AND NOT B`

**Found by.** An independent tester of public bug reports (a model).

**How it showed.** `kinase OR NOT tyrosine` had fewer matches than `kinase`.

**Cause.** An excluded operand applied to its whole group, also next to `OR`. A required one did too, so `+a OR b` ignored `b`.

**Fix.** Such an operand gets 400, as `A OR (NOT B)` did already. A match is a string with a positive score, and a string that only lacks a
word has neither a score nor an entry in the index.

**Cost.** These searches are refused.

**Test.** New rows of `RankedSearchTest.refusesMalformedSearch`.
