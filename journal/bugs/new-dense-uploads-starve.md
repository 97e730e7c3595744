# Concurrent dense uploads nearly all got 503

**Found by** following a lead on real processes. A regression of the [reservation for expanded names](new-amplified-requests.md), in no release.

**How it showed.** Forty clients uploaded 5 KB of Turtle each for 6 s, without a pause after a 503, to a node with `--memory 256m`. Successful uploads, in one run each on a busy machine:

| Document | 0.2.0 | Before the fix | After |
|---|---|---|---|
| 1,000 names in a namespace of 520 characters | 93 | 1 | 301 |
| 1,700 blank nodes | 191 | 9 | 138 |
| 1,000 names in a short namespace | 618 | 779 | 600 |
| A collection of 2,500 numbers | 19 | 3 | 9 |

**Cause.** `ExpansionAccount` raised each reservation above 1 MiB in steps. Such reservations are granted only while the pool is below 60%, and the uploads that had just started filled it to 80%.

**Fix.** A request's thread ends a batch before it outgrows the first reservation, and caches 32 KiB of terms instead of 4 MiB. Only a long single statement reserves more.
A `LOAD SILENT`, and a `LOAD` that later operations depend on, reserve as before.
Giving a waiting request priority over new ones was rejected without a trial: large requests that can never fit would then block small uploads.

**Not fixed.** The 5,001 statements of the collection pass 1 MiB by their 128 bytes each, as in 0.2.0. Clients that paused 1 to 2 s after a 503 stored 38 of them in 8 s.
A [later fix](new-uploads-deadlock-on-memory.md) addresses that.

**Cost.** An upload under 256 KiB whose terms exceed four times its text plus 56 KiB makes more lexicon requests. The first piece of a larger one sends repeated terms once per batch.

**Test.** `ParseBudgetTest.aDenseUploadUsesSmallBatchesInsteadOfMoreMemory` failed without the fix. Sixty clients with a namespace of 20,000 characters, in Turtle and RDF/XML, left the node running.
