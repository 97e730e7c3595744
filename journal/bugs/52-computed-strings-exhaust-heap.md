# Bug 52: a short query with computed strings ends a node

**Found by** an independent tester of queries (a model).

**How it showed.** A query of 1.6 KB built a string of 32 MiB and passed it to 40 `CONCAT`s. A node with `--memory 1g` exited with `OutOfMemoryError`.

**Cause.** Each string had a limit, 64 MiB on any heap, but their sum had none: each call keeps its result and its buffers until the batch ends.

**Fix.** `StringReservation` wraps the operands of each function that copies text. It reserves a multiple of the longest argument of the batch in the
account of [bug 50](50-long-terms-exhaust-heap.md) before the function runs, and `REPLACE` reserves its result as it grows. Cached expressions drop their copies
when the batch ends. A computed string may have a sixteenth of the heap, and an update stores only terms that a load accepts.

The first version kept the copies of a long string reserved for the whole batch. A run with literals of the maximum length showed that the next
literal could then not be read, so that `CONTAINS(UCASE(?o), ...)` got 413. They are now released after their row.

**Cost.** The multiples are estimates of the worst case, from reading the functions. So some expressions on strings of more than a fiftieth of the heap, such as `REPLACE`,
which used to succeed on an idle node, get 413.

**Test.** `SmallHeapTest.refusesExpressionThatHoldsManyLongStrings`. The scenario failed on 0.2.0 and passes. The test of `SmallHeapTest` failed without the fix.
