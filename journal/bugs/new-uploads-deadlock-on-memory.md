# Concurrent uploads deadlocked on their memory

**Found by** following what an [earlier fix](new-dense-uploads-starve.md) left open, on real processes.

**How it showed.** Forty clients uploaded for 5 s to a node with `--memory 256m`. Each 503 came within about 2 s, but hardly any upload succeeded, also of ordinary triples.
Successful uploads without a pause after a 503, and with one of 1 s, in one run each on a busy machine:

| Document | Two clients | Before | With fixes 1 and 2 | With all three |
|---|---|---|---|---|
| 3,000 triples, 280 KB | 168 | 6, 14 | 66, 146 | 72, 148 |
| 10,000 triples, 950 KB | 13 | 3, 4 | 29, 47 | 23, 50 |
| A collection of 2,500 numbers | 106 | 8, 32 | 9, 53 | 48, 64 |
| A collection of 10,000 numbers | 30 | 3, 3 | 3, 4 | 4, 5 |

**Cause.** Uploads held memory while they waited for more, until all their waits timed out. New uploads took what was released, and so kept the pool above the 60% that large reservations may use.

**Fix.**

1. An upload of known length reserves its parser's buffers and its text in one step.
2. A request that holds over 256 KiB waits only if it would fit beside the earlier waiters. Otherwise it gets its 503 at once, which frees its memory for them.
3. While such a request waits, new reservations of 256 KiB to 1 MiB get only the 20% of the pool that large ones cannot use. A request that never fits therefore cannot block them all.

**Not fixed.** The largest collection grows in many steps, and most of its uploads are still refused after a part of their work. Refusing the waiters that hold the least, instead of the newest,
stored 3 and 8 of them, and fewer of the triples. It was not kept.

**Cost.** Under overload, a request may get 503 at once although it would have got its memory within the second.

**Tests.** In `ReservationTest`, `refusesAWaitThatWouldDeadlockWithAnEarlierOne` and `newMediumRequestsKeepOnlyTheirShareWhileAStartedRequestWaits` failed without fixes 2 and 3. Only the scenario covers fix 1.
