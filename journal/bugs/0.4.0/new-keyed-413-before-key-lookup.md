# A keyed write got a final 413 although its key committed

**Found by** an independent reviewer of the fix of bug 37 (a model).

**How it showed.** An update of 14 MiB committed on a node with 1 GiB of memory, and its retry on one with 400 MiB got 413, which tells a client to use a new key. In the other order, the first attempt committed after the 413.

**Cause.** The routes refused the body before any code had looked at the key.

**Fix.** `WriteBodies` makes such a 413 of an update, a Graph Store write or a patch the outcome of its key. If the key has another outcome, the node cannot compare the requests, and answers 504.

**Cost.** One log entry for each keyed write that is too large. A query that is sent as an oversized form with a key uses that key too.

**Test.** `IdempotencyTest.aBodyThatExceedsTheLimitOfOneNodeRespectsItsKey`, and the reviewer's scenario.
