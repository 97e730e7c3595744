# Bug 54: an update with two operations ends a node

**Found by** an independent tester of clients (a model).

**How it showed.** An `INSERT` of 300,000 computed abstracts, followed by any operation that reads, ended a node with `--memory 1g`.

**Cause.** Later operations must find terms that are newer than the snapshot, so `TransactionDictionary` kept the bytes of every interned term, in no account.

**Fix.** It keeps the hash and the ID, and reserves 64 bytes for them. A lookup compares each candidate with its stored term, so a collision cannot give a wrong ID.
The new terms of a batch of quads are decoded and interned in reserved parts, and at most 64 KiB of them wait for the commit.

**Cost.** A later operation that looks up a new term reads it back. An update with more than 64 KiB of computed terms takes one more trip through the log.

**Test.** `SmallHeapTest.laterOperationFindsComputedTermsThatExceedTheHeap`. The scenario failed on 0.2.0 and passes. The test of `SmallHeapTest` failed without the fix.
