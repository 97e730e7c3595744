# Short requests that expand ended a node or ignored their timeout

**Found by** an independent tester of limits (a model). In each case the work was a product of two things that were bounded only separately.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 60 concurrent Turtle uploads of 25 KB with a prefix of 20,000 characters ended a node of 256 MiB | An upload reserved by the length of its text, but filled a batch of 1 MiB and its copies | `ExpansionAccount` reserves what the text does not cover, so surplus uploads get 503 | `ParseBudgetTest` |
| 60 queries of 100 variables, or one of 9,000, ended such a node | Results were decoded in batches of 4,096 rows, whatever their width | Slices of 16,384 cells. The planner counts result columns toward the size of a batch | `ResultWritersTest.decodesWideRowsInSlicesOfFewCells` |
| `explain=plan` of 9,000 patterns on one IRI of 90 KB ended a node of 1 GiB | The plan repeated the IRI in each step | Operands are cut at 500 characters, and a text above a million gets 413 | `LongRequestTest.abbreviatesTermsInAPlanAndLimitsItsText` |
| An `INSERT` with a template of 40,000 statements ran 36 s past its timeout | The deadline was checked between batches of solutions | It is checked every 4,096 statements, valid or not | `LongRequestTest.checksTheDeadlineWhileItExpandsALongTemplate` |

Each test failed without its fix, and the tester's scenarios pass.
