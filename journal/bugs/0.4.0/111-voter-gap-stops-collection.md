# Bug 111: A voter that copies a missed load collected no old versions

**Found by** the project's own records of [an earlier bug](../86-gap-stops-collection.md), and given a scenario by an independent tester of staging and storage (a model).

**How it showed.** A voter that could not finish a copy kept 1.6 MB of history from before the load that it had missed, 20 s after its peers had none.

**Cause.** A gap of a filled replica froze the store's watermark wherever it stood.

**Fix.** The store follows the cluster's watermark up to one position before its earliest gap. That looked unsafe when all replicas have gaps, but it adds no new state:
the log can set that very watermark just before the missed record. The replica whose first gap is the latest is still completed from the single versions of the others, and `recover` can still rewind a survivor to the start of its gap.

**Cost.** Such a survivor can no longer be rewound to a much earlier gap of another one. A complete survivor never could.

**What remains.** Versions from after the gap stay until the copy is durable, and a gap from timestamp 0, as after damage, stops all collection. Peers and `recover` need those versions; the earlier page has the failed attempts to collect them.

**Tests.** `CatchUpTest.aVoterCollectsTheVersionsBeforeItsGap` failed without the fix. `test_voter_gap_keeps_history` now creates its history after the missed load, and so shows the rest.
