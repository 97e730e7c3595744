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

**What remains.** A missed load, a skipped part of the log and a voter's repair still stop the collection on that node. Peers
may need each version after such a gap ([bug 1](01-catch-up-deletes-data.md)). On a voter those copies run at full speed;
a load that a learner misses is copied at the limited rate.

**Test.** `RangeMoveTest.aLearnerCollectsOldVersionsWhileItCopies` fails without the fix. `liveness-j8-gap-stops-collection`
failed before the fix, and passes now, as does its control.
