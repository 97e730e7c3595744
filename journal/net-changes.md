# Net changes, undo of one commit, and patches as input

Inverting the patch of a merge of two genes deleted 1,451 statements that were there before, because the feed listed every write.
Finding who changed one statement took the whole feed: 3.3 GB and 64 s. The options under "Rejected" were judged without a prototype.

| Decision | Reason | Rejected |
|---|---|---|
| A replica computes net changes when the feed is read | A version's predecessor is the next row, or one seek at the window's start, which is pinned | A lookup per write, which slows every commit and load |
| A filter selects a key prefix of SPO, GSPO or POS | Every order has the versions of its statements | An index of history |
| An undo also retracts the statements that it adds | The add wins, and the collision check then detects a concurrent write of exactly those statements, at any size | A read set, which widens to patterns and ignores writes without effect |
| A later write without effect prevents an undo | Its author asserted the statement, and would lose it | Comparing only presence |
| A patch is one update transaction, with one operation per run of `A` or `D` rows | Ordering, spilling, idempotency keys and the N-Quads scanner exist there | One commit per `TX`, which would apply part of an invalid request |

Six nodes in one JVM, 76 ranges, on a machine that other work saturated. These are one to three runs each, the first of them cold, so they show only the order of magnitude.

| Operation | 2 changes | 1 million changes |
|---|---|---|
| Apply a patch | 14 to 50 ms | 8.7 s |
| Undo | 14 to 273 ms | 3.1 s |
| Read net changes | 11 to 65 ms | Adds 1.6 to 2.9 s, retractions 3.5 s |
| Read with `net=false` | | Adds 1.8 to 2.1 s, retractions 1.7 s |

Of that million, the history of one subject took 8 to 39 ms, a graph with 1% of the statements 34 ms, a predicate with 10% 194 ms, and a user without commits 403 ms.

The feed and an undo visit ranges one after another, so without a filter their latency grows with the number of SPO ranges.
