# Bug 73: a large `DROP` never committed beside uploads to other graphs

Found by an independent tester of the core (a model).

## Cause

The leader does not know which statements a load changes, so each publication invalidates every validation in progress. The pause that protects a repeated validation held back only small commits.

## Fix

A pause also holds back the publication of other loads. A load waits only for pauses that are older than its own, so two large retractions cannot wait for each other.
A renewed pause now ends 10 s after its first start; a lead had noted that renewals could hold a commit for longer.

Sending the graphs and predicates of each load's adds to the leader would spare unrelated loads the wait. It hashes every loaded statement and changes the loaders' protocol, which this case did not justify.

Cost: a load or an update of more than 50,000 statements can wait up to 10 s for each large retraction that is being validated.

## A regression

A tester of this fix (a model) suspected that overlapping retractions starve a load. In the simulation, loads waited up to 37 s, until the retractions had ceased:
the waiters of a pause were admitted newest first, and the first retraction among them started the next pause. Now the writes that cannot start a pause go first, and then the retractions in the order of their arrival.
`LargeRetractionTest.publishesLoadsBetweenOverlappingRetractions` shows it.

## Validations of more than 10 s

An independent tester of the core (a model) repeated the scenario with 24 million statements. The `DROP` took 81 and 91 s instead of 11, and held commits to its graph for 17 and 14 s in total.
A pause ends after 10 s even if its validation still runs. A waiting load then invalidates it, and the next pause gets another 10 s.
In the simulation, an update whose attempts take 12 s commits only once the loads have ceased.

The cause of the long validation: each repetition looked up every retracted statement, however little had changed since the previous one. `CollisionSearch` now reads the changes within the keys of each
sealed file and looks them up in that file. It scans the file only if the changes outnumber its retractions, or if it has a statement of a graph that was replaced meanwhile, for which it decodes one column.

| `DROP` of 24 million statements; one run each, on a busy machine | Before | After |
|---|---|---|
| Beside three uploaders, two with `PUT` | No response after 120 s; commits held for 20 s or more | 50 s; no commit took over 0.5 s |
| From the seal to the response, with 12 uploaders that start at the seal | 9.1 s; held for 4 s | 0.7 s, before the first upload |
| The tester's scenario | No response after 160 s, and no commit held yet | 88 s; held for 5 s |

| Other option, not built | Reason |
|---|---|
| Hold loads back for as long as the validation takes | A large upload to the same graph would wait for more than the promised 10 s |
| Send the graphs and predicates of each load | Does not help against writes to the same graph, and an incomplete list would hide a conflict |
| Seek on both sides in turn | Each seek among the changes reads a compacted segment up to its next new version again |

The leader's rule was unchanged, so an update whose every attempt took over 10 s for another reason still waited until the loads ceased.
`LargeRetractionTest.aValidationOfMoreThanTenSecondsCommitsBesideLoads` delays each submission by 12 s. [Reservations](../serializable-updates.md#large-retractions) fixed that.

## Tests

`LargeRetractionTest`, and `LoadValidationTest`, whose `readsOnlyTheRetractionsNearTheChanges` failed without `CollisionSearch`. Scenario `core-large-retraction-starved`.
