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

## Open: validations of more than 10 s

An independent tester of the core (a model) repeated the scenario with 24 million statements. The `DROP` took 81 and 91 s instead of 11, and held commits to its graph for 17 and 14 s in total.
A pause ends after 10 s even if its validation still runs. A waiting load then invalidates it, and the next pause gets another 10 s.
In the simulation, an update whose attempts take 12 s commits only once the loads have ceased.

No fix was tried. One limit for all pauses of an update would bring the starvation back, so it takes the change of the loaders' protocol above.
`LargeRetractionTest.aValidationOfMoreThanTenSecondsCommitsBesideLoads` is the expected failure; real processes need minutes.

## Tests

`LargeRetractionTest`. Scenario `core-large-retraction-starved`.
