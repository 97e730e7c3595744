# Bug 71: a waiting update ignored `/cancel` and disconnects

Found by an independent tester of the core (a model). Retries of updates to an unavailable range used up `max-requests`, and queries got 503.

## Cause

The commit received only the remaining time of the request's deadline, and built its own, which nobody could cancel.

## Fix

`Gateway.commit` takes the request's `Deadline`, and `LeaderClient` ends a cancelled submission within 10 ms, with an unknown outcome if an attempt is unanswered.
The steps before the submission are not interrupted, but end within their own limits of a few seconds. A staged commit cannot be cancelled once it is being published (bug 36).

## Tests

`UncertainOutcomeTest.aCancellationEndsTheWaitWithAnUnknownOutcome`. Scenario `core-waiting-update-ignores-cancel`.
