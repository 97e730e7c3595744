# Bug 86: A node collects no old versions while any of its ranges is being copied

**Found by** an independent tester of liveness (a model), who reproduced a limitation that the journal had recorded.

**How it showed.** A node that joined at a low copy rate kept 78 MB of history for 1.8 MB of data, 30 s after the last
change and with a retention of 3 s.

**Cause.** Any statement gap froze the watermark of the whole store. Otherwise the node could collect a retraction from the
log, and then receive the add from a source that had not yet applied that retraction.

**Fix.** The first copy of a learner, which is the only throttled kind, no longer freezes it. Each request for a chunk names
the current watermark, the source must be complete through it, and the node collects no further until the chunk is stored.
So a chunk has every retraction that the node may have collected.

The suggested watermark per key interval was not built. History files span all keys and expire whole, so it would have
needed to rewrite them.

**A learner that misses a load** or a part of the log stopped the collection too, and copies at the limited rate. Now, once the watermark passes the start of such a gap, the gap
becomes one from timestamp 0. By then the peers would soon answer with a full copy anyway. No statement is dropped for it. Two details keep retracted statements away:

| Detail | Without it |
|---|---|
| A compaction moves a stale add up to the local watermark, so the copy is reconciled at that watermark if the source's is older | A retracted statement returned |
| An add wins over a retraction of the same timestamp, so the store collects one position less than the copy assumes | 52 returned, but only once the test held the watermark still with an open snapshot |

**What remains, and why.** A voter, or any other filled replica, still collects nothing while it has a statement gap. The same rule was tried for them. Two of the four cases of `CatchUpTest`
then never settled: replicas that have missed different loads need each other's single versions ([bug 1](01-catch-up-deletes-data.md)). Collecting only while the other voters are complete
would cover that, but `recover` rewinds all ranges of a lone survivor to the time before its gap, and needs their history for it. So those versions are the last complete state
of that node until the copy is durable. These copies are not throttled.

**Tests.** Both cases of `RangeMoveTest.aLearnerCollectsOldVersionsWhileItCopies` fail without their fix; the table is from that class too. `liveness-j8-gap-stops-collection`
failed before the fix, and passes now, as does its control. The expected failure `test_voter_gap_keeps_history` shows the rest.
