# Writes of literals near the term limit end nodes (open)

**Found by** the author of the fix of [bug 50](50-long-terms-exhaust-heap.md), and by an independent tester of that fix (both models).

**How it shows.** Three nodes with `--memory 256m` get uploads or a load of literals of 3.7 MB, and one or two exit with an `OutOfMemoryError`.
The same happens with `1g` and 18.5 MB, and on 0.2.0. A restarted node can end again from the loader's retry.

**Cause**, from heap dumps. No account covers the terms that other nodes stage on a replica or look up there. `ReplicaCheckpoint` holds every staged
batch and is encoded on the heap, with several copies, and the log's entry cache does not scale with the heap.

**Why it stays.** It was found late, and no fix was attempted. The tester suggests keeping staged terms out of the checkpoint, and admitting those requests by bytes.

**Test.** The expected failure `test_long_literal_uploads`.
