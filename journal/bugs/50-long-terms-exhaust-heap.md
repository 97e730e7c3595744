# Bug 50: queries on long literals end nodes

**Found by** independent testers of replicas, queries and guards (models), in four scenarios.

**How it showed.** One `SELECT *` over 1,000 literals of 200 KB ended the three replicas that held the terms. A few string filters on
long literals, or twenty `GROUP_CONCAT` results for slow clients, ended the queried node. All exited with `OutOfMemoryError`.

**Cause.** A batch of terms was bounded by its number of IDs. The only limit in bytes was at least 64 MiB per call, was noticed after the
buffer had been filled, and was in no account. Each thread, column and copy had its own.

**Options.** The query pool was rejected as the account: hash tables that can spill may fill it, and would then fail every decode. Asking
for the length of a term first would have needed a second method in eight layers, and a compressed term stores none.

**Fix.**
- `getTerms` takes a byte limit and returns a prefix, from the lexicon through the RPC to the query's own terms. The lexicon checks the length before it copies.
  Replica groups share the limit of one read, and a replica creates replies over 1 MiB one at a time.
- `TermPartReader` reserves three times the limit, reads, and keeps what it got reserved. It doubles the limit for a longer term, which it reads alone.
- `TermHeap` is the account: a shared pool, and an overdraft for one thread at a time, so that threads that hold one column and wait for another cannot deadlock.
- Results, projections, expressions, aggregates, sort keys and updates all read through it. The three loops that halved a batch are gone, and so is
  `SortKeyPermit` with its test: a ranking now holds a slice of each key, and reads the next slice only for ties.

**Cost.** One synchronized call or two per batch of more than about 40 terms. Long remote terms take a round trip per MiB, and a longer term one more per doubling.
`MIN` and `MAX` rank each batch of stored terms. None of this was measured.

**Tests.** `SmallHeapTest.readsBackLongLiteralsFromOtherNodes`, `HeapReservationTest`, `TermPartReaderTest`, `TermOrderTest`.
The four scenarios failed on 0.2.0 and pass. The test of `SmallHeapTest` failed without the fix.

**Not fixed.** A `load` of many literals of the maximum length into four nodes with `--memory 256m` still ends nodes, on the write path.
