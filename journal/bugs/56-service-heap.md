# Bug 56: a few concurrent SERVICE calls end a node

**Found by** an independent tester of guards (a model).

**How it showed.** Four queries whose `SERVICE` returned 29 MB each ended a node with `--memory 1g`.

**Cause.** The response, and a Jena binding for each of its rows, were on the heap at once and in no account.

**Fix.** The response goes to a temporary file, as for `LOAD`. `SolutionReader` parses it in parts of 256 KiB, reserves each as it reads, and passes it to the
join table, which spills. A blank node label is a hash of the remote one, so no map of labels is kept. The values that a call sends are reserved in query memory.
`SILENT` ignores only the failures of the call, not a lack of memory or disk space on this node.

**Cost.** Every call writes a file, and gets 503 if the node has less than 256 MiB of free disk space.

**Test.** `SmallHeapTest.joinsConcurrentServiceResponsesThatExceedTheHeap`, which failed without the fix. The scenario failed on 0.2.0 and passes.
