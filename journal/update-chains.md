# Updates of one key

## Problem

650 concurrent increments of one counter deposed the leader. Each update had a reservation of its own. Each commit woke all of them, and each scanned all the others, so a commit cost O(n²) on the control loop.
Below that collapse the key took 48 increments/s, because each was evaluated up to three times, and only after the commit of the one before.

## Options

Only the first and the last were built.

| Option | Verdict |
|---|---|
| A waiter waits for its direct predecessor, found in a sorted map per pattern | Ends the collapse, but not the commit's latency per update. It remains for reservations outside the queues, such as those of shape validations |
| Merge the waiting updates into one transaction | They would share a timestamp, a user and one idempotency key, which `revert`, `counts` and retries expose |
| Forward a key's updates to one node | No turns between nodes, but rights, keys and unknown outcomes would need a second protocol |
| Send a list of commits in one message | A second commit path on the gateway, with its own key watches, term lookups and retries |
| Chains of ordinary commits | Chosen |

## Design

After a conflict an update joins its node's queue for the pattern that changed. The queue has one reservation, which the leader grants in the order of the nodes' requests.
Under it, each update reads the grant's position plus the changes of its predecessors, and is submitted with the grant's token and its index. The leader orders index i only after index i - 1, and ignores the chain's own writes when it checks the reads.
Anything else ends the chain: a foreign write, a repeated key, a failed member, a new leader. The rest then returns to the queue. A token is never granted twice, so no late copy can commit after that.

- The predecessors' changes lie below the permission filter and the read recorder, unlike those of an update's own operations. Stages and the text index bypass both, so they fail the evaluation, which is repeated alone.
- A failure in a chain is never final, since it may stem from a change that does not commit.
- A chain shares its small reads. Otherwise each member would wait for a round trip.
- A first member that has a conflict keeps the reservation and so its age. With a new one each time, a queue could starve behind that of another key that its updates also read.
- An update that retracts a statement of a waiting queue joins it without a submission. Updates that only read the key do not: they would keep the queue alive for ever.

## Measurements

Eight processes with 2 ms of added round trip, on a machine with a load average of 200 on 32 cores. So the counts are reliable and the rates are not. 64 clients, one run each.

| | Submissions per update | Validations per update | Increments/s of one key; of 10,000 keys |
|---|---|---|---|
| 0.5.0, on an idle machine | 24.9 in a burst | | 48; 1,620 |
| Chains | 2.6 | 1.3 | 343; 652 |
| Joining without a submission | 1.0 | Under 0.07 | 467; 1,434 |

5,000 updates at once all committed in 8 s, without an election. At a load average of 90, they took 4.6 s (1,085/s), during which unrelated requests waited for up to 1.4 s; 64 clients then got 544/s on one key and 633/s on 10,000. In `HotKeyTest`, 2,000 at once take under 2 simulated seconds.

With six processes of 4 cores, 64 clients got 1,071 increments/s on one key and 1,745 on 10,000. 5,000 at once all committed without an election.

| Planted fault | Found by `HotKeyTest` |
|---|---|
| A member is ordered before its predecessor | 6 of 6 seeds |
| Foreign writes count as the chain's own | 1 of 6 seeds |
| The token is not compared | No seed, so it has a test of its own |

## What remains

A turn takes a commit, the grant and one read, however many updates it has. So few clients on many nodes get few updates per turn, which only forwarding would change.
While shapes are bound, each chain has one member, because a validation reads the replicas. It would need the predecessors' changes in `TransactionData`.
