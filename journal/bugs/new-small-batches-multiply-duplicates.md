# Small batches made a DISTINCT join exponential

**Found by** an independent tester of memory limits (a model). A regression of the [operator limit](new-operator-buffers.md), in no release.

**How it showed.** Ten clients had not yet read a wide result, with `--memory 800m`. `COUNT(DISTINCT)` over a chain of eight patterns then took over 15 s instead of 0.05 s.

**Cause.** The readers held the memory for large batches, so new batches had 32 rows. `DuplicateFilter` skipped each batch under 64 rows, and every join multiplied the duplicates by 20.

**Fix.** The filter skips only its first 63 rows. That alone, as the tester suggested, would have left `OPTIONAL` and other nested pipelines exponential, because there each batch had its own set.
That set now lasts until its seed batch ends, or until it has as many rows as a full batch. A nested `DISTINCT` starts a new seed, since its own set does.
The query takes 2.2 s beside the readers on a busy machine; the tester measured 0.8 and 1.3 s on 0.2.0.

**Cost.** Under `DISTINCT`, `ASK` and `EXISTS`, a sequence of small batches is now hashed. Each nested pipeline has a driver object of its own.
Batches of 32 rows still do not count toward the switch to a hash join, and `OPTIONAL` still groups its keys per batch. Counting them would change how ordinary queries run, and was not tried.

**Test.** `OperatorMemoryTest.smallBatchesDoNotMultiplyDuplicates`; both cases failed without the fix. Its first version passed at the top level, because the planner chose hash joins.
