# Bug 89: a query without `snapshot=` got 410 after a pause

Found by two independent tests (models), with a `retention` of a few seconds.

## Cause

The leader learns of a pinned snapshot with the node's next report. A node that was paused before that report lost its snapshot, and 410 tells a client not to retry.

## Fix

If a SPARQL or Graph Store request named no snapshot, is younger than `max-query-age` and loses its snapshot, it gets 503.
Reporting the newest known snapshot as a pin would have kept the snapshot, but only for pauses below 30 s, and every silent node would hold back the collection for that long.

## Tests

`HttpDispatcherTest.asksForARetryIfTheSnapshotThatTheNodeChoseIsCollectedEarly`, which uses the new method and so cannot run on the old code. Scenarios `leads-paused-query-gone` and `followup-paused-query-gets-410`.
