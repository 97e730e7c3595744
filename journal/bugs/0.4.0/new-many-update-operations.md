# An update of many operations takes quadratic time (open)

**Found by** an independent tester of clients (a model). Another one found the cause, and that 0.4.0 is the same: 20.9 s against 20.1 s.

**How it showed.** One request of 500, 2,000 and 8,000 pairs of `DELETE WHERE` and `INSERT DATA` took 0.5, 2.9 and 24.6 s on a loaded machine. RDF4J sends its transactions in this shape.
The results were right.

**Cause.** For each operation with a pattern, `ChangeSet.createOverlay` copies and sorts all earlier changes of the request.

**Not attempted.** A fix needs an overlay that is sorted incrementally in every index order. That is speed work on the code that decides what an update reads.

**Test.** `test_many_update_operations` is an expected failure: 20.0 s as one request, and 5.0 s as 16. Its control passes.
