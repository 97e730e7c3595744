# Bug 29: an update got 503 and was applied later

Found by an independent test of the leads (a model), with pauses alone.

## Cause

The leader held the first attempt back, and its call timed out. A later attempt was told to repeat its lookup of terms, which began a new `LeaderClient.Call`.
That call knew of no unanswered attempt, so it reported a refusal as certain. A failure of the lookup or of a validation had the same effect.

## Fix

`SubmissionAttempts` counts the unanswered attempts of a whole transaction. While there is one, every failure becomes an unknown outcome, apart from a
conflict and a reused key, which rule out all attempts. The position of the first attempt is shared in the same way.

Letting the leader drop a held attempt was not enough, because an attempt can be delayed in the network just as long. Loads were not affected: they close the load and then ask for its outcome.

## Tests

`UncertainOutcomeTest.aRefusalAfterARepeatedLookupLeavesTheFirstAttemptUnknown`. Scenario `leads-503-applied`.
