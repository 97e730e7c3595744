# Bug 02: A load exits 0 with statements missing if a node dies during a read of the input

**Found by** an independent tester of loads (a model) with a pipe, and by a tester of leads (a model) with a file whose read stalls.

**Symptom.** A node was killed while the loader waited for input of a streamed part: RDF/XML, JSON-LD, or Turtle that cannot be cut.
The load succeeded without the next buffer of the input, or with statements in the wrong graph.

**Cause.** The thread that wrote the request body also read the input. When the session was lost, the HTTP client abandoned that
thread within its read, and the sender went on with the same spool and splitter. The abandoned thread consumed the next bytes.
The sender also recycled the part's buffer while that thread could still be sending it.

**Fix.**

- Only the sender's thread reads the input. It hands copies to the request through a `ChunkPipe`. A buffer is recycled only after a response.
- `InputCoverage` checks the whole path. A node returns the length and CRC-32C of what its parser has read. Before the commit, that must
  equal the digest of each part as it was read, every pass must give the same parts, the parts must add up to the length of the
  input, and each must be in a staged session. A file must have yielded as many bytes as its size.

Waiting for the abandoned thread was considered and not built: a read error on that thread would still have gone unseen.

**Cost.** One CRC-32C of the input on the loader and one on the nodes, and one more copy of streamed parts. After the loss of a
node, a streamed part is read to its end before it is sent again. Not measured.

**Tests.** `InputFaultTest.storesAllOfAPipeWhoseNodeDiesDuringARead` failed without the fix for JSON-LD and TriG; its RDF/XML case passed
in that run. `failsIfANodeHasParsedLessThanAPart` failed without it too. `InputCoverageTest` covers the other checks.

**Scenarios.** `loads-pipe-loses-input` and `leads-slow-file-load-loses-input` failed on 0.2.0. Both pass, with their controls.
