# Bug 89: The leader's windows took a small node's request memory for good (open in part)

**Found by** an independent tester of stress (a model).

**How it showed.** After ordinary writes, an idle node of `256m` had 9 of 58 MB left for requests, and answered uploads, `undo` and `check` with 503.

**Cause.** The windows had fixed sizes, 118 MiB in all, and dropped entries only when they were full.

**Fix.**

| Window | Size | Release | What an older position gets |
|---|---|---|---|
| Changed statements, small term batches, internal IDs | 1/64 of the heap each, in 2 generations or more, up to 8 MiB | When full | A validation on the replicas, a new lookup, a refusal |
| Large term batches and their records | At most 1/16 of the heap, and a quarter of that | At the watermark | A new lookup |
| Idempotency keys | The leader admits keys up to 1/8 of its heap | Once the log forgets them | 504 |

A smaller table of keys was rejected. A displaced key counts as expired, so a small voter that follows a large leader and then succeeds it would commit a repetition again.

**Cost.** A leader under about `900m` admits fewer than 2.9 million keys per `key-lifetime`; one of `256m` about 690,000. Larger nodes keep their sizes.

**Tests.** `test_leader_memory_after_writes` was the expected failure. `OutcomeTableTest` and `BatchWindowTest` cover the releases, and the keys of a larger leader.

## The process still exceeds `256m`

One node of `256m` ran `benchmarks/request_mixes.py`, without a cap of the operating system. Its anonymous memory was sampled five times a second.

| Heap | Duration | Peak, MiB |
|---|---|---|
| 120 MiB, the default | 60 s | 279 |
| The same, with native memory tracking | 100 s | 297 |
| 80 MiB | 80 s | 210 |

The JVM's part is 102 MiB, but classes, symbols, code and stacks alone took about 110. The smaller heap fits in that one run, but was not adopted: it lowers every limit that follows the heap by a third,
and which requests would then always fail was not examined. `test_small_process_exceeds_memory` shows the excess.

### A second attempt, to keep the heap

Native memory tracking of the same workload on 4 cores, near a peak of 295 MiB, of which the tracking took 5:

| Part | MiB |
|---|---|
| Heap | 120 |
| Metadata of 16,900 classes, and symbols | 81 |
| Stacks of about 100 threads, with one of 13 MiB for a deep regular expression | 27 |
| Compiled code | 14 |
| The JDK's class archive, which its relocation makes private | 11 |
| Freed chunks of the JVM's arenas | 12 |
| Direct buffers, of a limit of 64 that a node with peers uses more | 4 |

| Attempt, one run each with the tracking | Duration | Peak, MiB |
|---|---|---|
| `ArchiveRelocationMode=0`, one compiler thread, no compilation of huge methods, a trim every 500 ms, one malloc arena and a low mmap threshold | 40 s | 282 |
| An archive of the application's classes from a training run (81 MiB), with `ArchiveRelocationMode=0` | 60 s | 254 |

The guess that malloc and the compiler held the excess was wrong: the class metadata does, and no option bounds it without ending the process.
The archive moves most of that into the page cache, but leaves no margin for direct buffers. It is also valid only for one build of the JDK and unchanged jar files, whereas `dist/` runs on any JDK 25.
Neither attempt was adopted. A true bound needs a heap of about 80 MiB, with the lower limits that follow from it, or the archive together with smaller direct buffers.

### A third attempt, with a smaller heap

The excess is not confined to `256m`. These are peaks of anonymous resident memory in 60 s of the same workload, one run each, with `--cores 2` on a busy machine:

| `memory` | Heap, MiB | Optimizing compiler | Peak, MiB | Adopted |
|---|---|---|---|---|
| `256m` | 93 | No | 245 | No |
| `256m` | 87 | No | 251 | No |
| `320m` | 150, the default | No | 339 | Unchanged |
| `320m` | 137 | No | 317 | No |
| `360m` | 168 | No | 355 | Yes |
| `400m` | 187 | Yes, as in 0.4.0 | 437 | No |
| `400m` | 187 | No | 372 | Yes |
| `480m` | 225 | Yes, as in 0.4.0 | 501 | No |
| `512m` | 240 | Yes | 497 | Unchanged |

With at least 144 MiB for the JVM, the heaps are 87 and 137 MiB, and both nodes fit. That was not adopted, because a node of `256m` then refuses data that it accepts today:

| Limit at `256m` | Today | With 87 MiB | Test that failed |
|---|---|---|---|
| A restored frame | 24.3 MB | 17.9 MB | `test_term_above_limit` |
| A new term | 3.8 MB | 2.8 MB | `SmallHeapTest.storesConcurrentUploadsOfLiteralsAtTheTermLimit` |
| The strings of a request | 30.4 MB | 22.2 MB | `test_term_above_limit` with a frame limit of a third of the heap: the restore succeeded, and the export got 413 |

`AdminCommandsTest.restoresAndExportsTermsAboveAnEighthOfTheHeap` failed too. Keeping all these limits on the smaller heap would take the headroom that prevents an `OutOfMemoryError`.

**Partial fix.** The optimizing compiler and its huge pages took 65 MiB at `400m`, so they now start at `500m` instead of `342m`. No limit changes. `JvmOptionsTest` checks the threshold.

**Cost.** Nodes from `342m` to `499m` are slower. `SmallHeapTest` took 178 s, against 135 s in an earlier run; neither had a quiet machine.

**What remains.** Nodes under about `360m` exceed their memory. With the optimizing compiler, the process took 250 to 276 MiB beside the heap, which fits only from about `520m`.
Nodes of `500m` and `512m` keep that compiler, because the many tests of those sizes were not run without it.
