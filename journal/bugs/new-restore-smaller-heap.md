# `restore` of long terms ended a node, or refused a backup of an earlier release

A remainder of [bug 58](58-restore-large-terms.md), found by an independent tester of that fix (a model): literals of 18 MB from a node of 1 GiB, restored into nodes of 256 MiB.
The node read and inflated a frame whole, up to 256 MiB, whatever its heap.

## A first fix, wrong in both directions

A frame above an eighth of the heap got 413, in the belief that no release had accepted a term above a sixteenth. An independent tester of the operator's tools (a model) showed:

- 0.1.0 and 0.2.0 stored computed strings of up to 64 MiB with any heap. Their backup of a 54 MiB literal was refused with the `800m` that wrote it, and so was every later backup.
  `export` failed too, because `TermPartReader` reserves three times a term, within a quarter of the heap.
- 24 incompressible literals of 12 MiB, below the limit, still ended one of three nodes of `300m`. The next frame was read, in four copies, while the last one was being minted.

One computed literal on 0.2.0:

| Nodes | Stored, exported, backed up and restored | The update lost its connection |
|---|---|---|
| 1 of `400m` | 32 MiB, 1/5.7 of the heap | 40 MiB, 1/4.5 |
| 3 of `800m` | 54 MiB, 1/7.6 | 63 MiB, 1/6.5 |

## Fix

- The limit is a fifth of the heap on one node, and a sixth on several.
- The restore reads on only once a large frame is minted. It no longer copies a frame's stored form, or the terms of a frame that is one batch.
- `TermPartReader` reads a lone term up to the whole limit of a thread. Its temporary copy is then outside the reservation, in one thread at a time.
  A long compressed term is measured before it is decoded, and a lone remote term is not copied.

Raising the limit alone was not enough: the endpoint of three nodes ran out of heap at a sixth, until messages [shared the bytes of a term](new-long-literal-writes.md).
A fifth for several nodes was tried too: with four incompressible terms of that size, nodes still ended in some runs.

**Cost.** Reading and minting no longer overlap for frames above 1/64 of the heap. Decoding a term of more than 128 KiB of codes takes one more pass.

## Five copies of a sixth of the heap

With four incompressible terms of 30 MiB, the endpoint of five nodes of `400m` still ended in some runs. Terms of 23 MiB passed, but a lower limit would again refuse backups of earlier releases.

**Cause.** A heap dump had two copies of the previous term, in its run and in the buffer of the flush, beside those of the next frame: its stored form, the inflated pieces, and the array for them.

**Fix.** A frame is inflated while it is read. A flush writes terms from their run, and samples none that it will store raw. A frame is reserved until it is minted.
The fullest node keeps three copies, 106 of 181 MiB; the one that ended had 138 and needed 30 more.

**Queries.** Joining the terms of a row needed twice their size within a quarter of the heap. The copy now has its own reservation, up to a fifth.

**Not changed.** `load` refused the export of such a term, until [bug 130](0.4.0/130-export-term-above-limit.md) was fixed. With the limit of a restore, any writer could make nodes hold several terms of that size at once,
whereas a restore sends one at a time. Accepting only stored terms would help no other cluster, and would still send each oversized literal to a replica.

## The copies of a remote lookup

On saturated cores, `long_term_restore` still ended a node: in 3 of 20 runs of 0.4.0, and in 4 of 20 of a later build.
In one stack trace and one heap dump, a replica failed while `ReadEndpoint` decoded a remote request with such a term. The dump had four arrays of 30 MiB: the received message, the payload of its `ReadEnvelope`,
the previous term's run in a flush, and one without a reference. The first guess, the read of each shard's last term at a checkpoint, was wrong: 0.4.0 has no such read.

**Cause.** The envelope's payload was a `byte[]`. The sender joined the chunks of the encoded request into it, and the receiver copied it out of the message before it decoded the term.

**Fix.** The payload is a `NestedEncoding`, which has the same bytes on the wire. It shares the term's array when it is sent, and the message when it is received. That saves one copy at each end.
A term that is a view of the message would save another, but needs a codec of its own, and was not tried.

**Result.** On four saturated cores, 26 of 26 runs passed with the fix, and 7 of 8 without. With the earlier rate of 7 in 40, so many passes would be chance in under 1% of trials. `NestedEncodingTest` counts the copies.

## Tests

`AdminCommandsTest.restoresAndExportsTermsAboveAnEighthOfTheHeap`, `TermPartReaderTest.readsOneTermOfUpToTheThreadLimit`, which both failed with the old limits; `BackupStreamTest`, `long_term_restore` in `tests/known-issues/fixed`, and the testers' scenarios.
