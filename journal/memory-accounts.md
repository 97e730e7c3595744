# One tree of memory accounts

## Problem

Each request that had ended a node got a limit of its own: tables, operators, partitions, terms, spill versions, plans, requests.
By 0.3.0 these summed to about 181% of the heap, and nineteen files read the heap size. Each scenario passed alone, and nothing bounded a mix.
The small pools also refused work beside a mostly free heap: of 100 slow readers on four nodes of 1 GiB, 72 to 88 requests got 503; now 0 to 4 do.

## Design

`NodeMemory` has a system reserve of 25% of the heap, 50% for requests and caches, and 25% of headroom. [Limits](../docs/limits.md#memory) has the policy.

| Question | Choice | Rejected, from the code and without a trial |
|---|---|---|
| How code finds its account | `Deadline.getMemory`, since the deadline already reaches every thread of a request | A further parameter through all layers. A thread-local, which helper threads lose |
| Shared state | A request takes 32 KiB at a time, by one atomic addition for its user and one for the node. Its children share its lock. The first 128 KiB of a decoding step are not counted | A lock on the node, which a preempted background thread could hold |
| May a request that holds memory wait? | Yes, for 0.8 s, unless the earlier waiters and it cannot all fit | Never waiting. Long terms are held for milliseconds, so concurrent queries would fail where they can take turns |
| Many threads of one query on long terms | `StepMemory`: beyond an eighth of the request's limit, one thread at a time | The node-wide overdraft of 0.3.0, which set a quarter of the heap aside |
| Sharing optional memory | A user may have four times what then remains free, like the dynamic thresholds of switch buffers. It needs no count of users | Equal parts, which the first user has exceeded before the second arrives |
| Spilling | An optional reservation fails, and its table spills | Revoking a table from another thread. Tables have one owner and no lock |
| Whom to cancel | The largest request of the largest user, if over twice the waiter | Always the largest: equal requests would cancel each other just before they finish |

A cancelled request gets 503, which promises that nothing was applied. So `Gateway.commit` first calls `preventShedding`, which also turns an earlier cancellation into 504.

The old request pool silently capped a reservation at 6% of the heap. Without that cap, its estimate of 100 bytes per character of a query
would have refused texts that fit. It is now 200 bytes per token and 12 per character.

## Measurements

`benchmarks/overload.py ... mixed` on one node with a million triples. Live heap is that after a full collection, sampled every 5 s; the system reserve is mostly unused here.

| `--memory`; heap; connections | Most live heap | Reserved at that sample | Leaked | Point queries meanwhile |
|---|---|---|---|---|
| `256m`; 120 MiB; 300, three times | 72 MiB | 77 MiB | 0 | 641 answered, 3 got 503 |
| `4g`; 3,000 MiB; 2,000, twice | 743 MiB | 1,452 MiB | 0 | 135 answered |

Peak rate of short queries on one node with three cores, alternating: 13.9, 15.5 and 16.1 thousand per second on 0.3.0, and 18.2, 14.3 and 11.3 now.
The machine was too busy for that to resolve 3%. In a profile at that peak, accounts, admission and the query scheduler together had 80 of 4,042 Java samples, or 2%, including the cache lookups and scheduling that 0.3.0 has too.

## Resident memory

The same mix; the peak of anonymous resident memory, sampled every 0.1 s, without a cap by the operating system. One run of two or three floods each. `4g` peaked at 3,359 MiB.

| `256m` with | MiB |
|---|---|
| The options of larger nodes; 5 MiB are the JVM's memory tracking | 296 |
| Only the C1 compiler. C2's arenas had peaked at 34 MiB | 261 |
| Also no huge pages, and either trimming every second, or one compiler thread and no huge methods | 257; 257 |
| C1, no huge pages, and ten times the compilation thresholds (chosen below a heap of 160 MiB) | 241 |

C1 alone costs [a quarter of the peak rate](jvm-options.md). A smaller heap would instead have lowered the limits on stored terms.

## Found afterwards

- An independent tester (a model) ended a node of `320m` with 40 staged queries beside 12 large updates, in two of two runs. The heap held pages that a stage had fetched
  without a window, the locks of spill files, and 18 MiB of decoded records behind a cache of 4 MiB. Counting the first two, and weighing cached terms by their decoded size, did not suffice:
  a node still ended in two of five runs. Samples of old objects then showed the replica's version batch with its sorted copy, the leader's conflict window, and short buffers of each stage.
  With those counted too, no node ended in six runs, and at most 122 of 139 MiB survived a full collection. But three runs without any of these changes also ended none, so the test proves little.
  On such a heap the program itself takes most of the headroom.
- Later dumps of that mix, in which no node ended, had 94 MiB live with 105 reserved. The largest holders outside the accounts were the buffers of stage writers (3.4 MiB), of expressions (2.8) and of result writers (1.4).
  Retained stage outputs are tables, which are counted and spill. Stage writers now reserve their buffers, and the terms of a block shrink with the heap, from 1 MiB to 256 KiB.
  Terms recorded during a copy and the memtables of read copies are counted too. The most heap after a full collection was 113 and 108 of 139 MiB before, and 105, 112, 103, 107 and 111 after: a small gain at most.
- Optional memory could fill the limit of a request or its user, so that a query which could have spilled got 413. It now gets at most 15% of the heap, or half of a user's limit.

## Random mixes

A tester (a model) who had not written the accounts wrote `benchmarks/request_mixes.py`: 26 kinds of request, with inference, SHACL, searches, diffs, undo, patches and jobs.
The first ten minutes on four nodes of `256m` ended none, but showed two defects. Nobody else has tested the fixes.

- **Two nodes refused every connection for five minutes.** Each of eight jobs could force two tasks of 5 MiB on a node that shares 58. By the code, export tasks then waited for the memory that they held.
  Tasks now queue beyond a tenth of the heap, and small requests keep their part beside forced reservations.
- **A node had 438 MiB resident** during a mix of this run; matcher stacks could take 64 MiB at any heap size. They are now a child of the direct account, and at most a ninth of the heap.

| Afterwards, without a cap by the operating system | Ended nodes; leaked bytes | Most heap after a full collection | Peak resident, MiB |
|---|---|---|---|
| Four of `256m`, 66 mixes in 30 minutes | 0; 0 | 89 of 116 MiB | 299 |
| One of `256m`, mixes and `overload.py mixed` | 0; 0 | 71 MiB | 282 |
| One of `4g`, mixes for 3 minutes | 0; 0 | No such collection | 3,354 |

**Parser buffers** had a semaphore of the process. Ordinary reservations in its place failed: of 12 concurrent uploads near the limits, each held a part of what it needed, and all 144 attempts got 503, with `256m` and with `1g`.
Now such buffers take turns through one `StepMemory` of the node, and are then forced. Of 12 such uploads with up to 12 attempts each, 7 to 12 succeed; the others are mostly JSON-LD. The runs in the table preceded this change.

## Open

- Memtables are reserved at their full size, and not by their use. Shard tails, Bloom filters, up to 20 KiB per reader of a restricted user, and a restore's frame while it is inflated
  keep to their own sizes, but come out of the headroom.
- A node of `256m` exceeds its setting by up to 43 MiB once it has run every feature. Its 16,000 classes then take 65 MiB of metaspace.
- `term_above_limit` remained, and was [fixed later](bugs/0.4.0/130-export-term-above-limit.md) without holding the term. By arithmetic, and without a trial: a literal of a fifth of the heap, the parser's window of a sixteenth and the memory for loads fill what large requests may hold,
  before the copies of minting. In a cluster, several nodes could also send one at once, which a restore never does.
- A wait ends within a second, but a request can start to wait late. With 2,000 heavy requests of one user, 503s still come [after seconds](fair-shares.md#late-refusals).
- A first try for `DuplicateFilterMemoryTest`, ending trials once the query's memory is half full, was dropped unmeasured: it has the defect of [an earlier attempt](bugs/new-partition-arrays.md).
