# New bug: repeated batches of the log filled a narrow link

**Found by** an independent tester of outages (a model). The elections were [fixed later](../elections.md).

**How it showed.** Three nodes had links of 40 Mbit/s, and 16 clients inserted 20,000 integers per update. The leader changed without a fault, and one follower acknowledged no update for up to 62 s.
The author of the fix then found a simpler case: a voter that missed 100 such updates, and returned on 20 Mbit/s to an idle cluster, received 174 MB for a store of 70 MiB and had not caught up after 80 s.

**Causes.**

- `LogSubscription` abandons a stream after 120 ms, and doubles that timeout. But the voter's own log, which lacked the entries, answered at once, and that reset the timeout. So did each slow success.
- `Replicator` repeated up to eight appends of 1 MiB if none had arrived within 150 ms.

**Fix.** Only a useful response within 120 ms resets the subscription's timeout. The leader allows the oldest missing append its transfer time at 320 KiB/s.
A voter that had missed 60 updates settled within 45 s, after 90 MB.

One run of the tester's scenario at 40 Mbit/s for each variant, on a busy machine:

| Variant | Large updates acknowledged | Longest time without a small update on a node | Leaderships ended |
|---|---|---|---|
| Before | 234 | 62 s | 2 |
| Commits above 256 KiB on the bulk connection, with a longer attempt timeout | 341 | 70 s | 8 |
| That, and the change of `Replicator` | 598 | 18 s | 6 |
| `Replicator` alone | 600 | 11 s | 5 |
| `Replicator` and `LogSubscription` (chosen) | 657 | 7 s | 3 |

The bulk connection also raised the count at 100 Mbit/s, from 2 to 7, and was dropped. Without the change of `LogSubscription`, the returning voter stored nothing.

**Cost.** A lost append of 1 MiB that no later one exposes is repeated after 3.2 s; one below 16 KiB as before. After timeouts, a voter may wait up to 1.9 s for a silent source, as other nodes did already.

**Left open then.** Heartbeats still wait behind appends of up to 1 MiB, and a leader whose link is saturated hands over every 30 s. Suppressing that handover would also keep a leader whose link alone is narrow.
`test_saturated_link_election` shows it. With a load average above 100 on 32 cores, the same updates ended leaderships without any limit on the links, before the fix too, so the last column is noisy. The control of that test failed twice at that load, and passed once below it. A pushed part that arrives after the longest timeout, 1.9 s, is still discarded.

**Tests.** `SlowLogStreamTest` and `SlowLinkTest.doesNotRepeatBatchesThatTakeLongerThanTheResendInterval` failed without the fix.
