# Plans for the typical run

## Problem

On 48 machines with 1 billion triples, the peak was 27,000 short queries/s. Stages, helper threads and text searches took 67 of the nodes' 162 cores, and the
average query made 0.5 to 0.9 calls to the text index, although every query starts at a constant. Joins of four or five edges had twice the p99 of the others.

We had blamed the tail on slow machines alone. 6,000 of those queries under `explain=analyze`, on 100 million triples, showed the planner's part:

| Estimated rows of all steps | Queries | Of those, under 1,000 actual rows |
|---|---|---|
| 1,000 to 10,000 | 510 | 460 |
| 10,000 to 100,000 | 269 | 216 |
| More | 35 | 28 |

The estimates are not wrong. A measured join size is a mean, and with Zipf degrees a few hubs supply most of it, so it grows with the store while the typical run stays small.
One query with 135 result rows built a hash table of all trials in stages, and took 1.3 s.

## Options

| Option | Outcome |
|---|---|
| The median of the sampled fanouts | Not built. A trial's disease is likely a popular one, so at full size the median is a hub too, and only the run knows |
| A higher threshold for stages and searches | Not built. It would have to grow with the store |
| A first plan in which each key has the mean number of matches, and a measured one only for a run that proves large | **Chosen** |

That plan existed, as the guess for a new shape, but measurements in the background then replaced it. Those are deleted; they were 0.5 calls per query in a cluster's first minute.
The guessed plan holds back its rows, since a run that has returned one could not start again. A hub therefore costs at most a million processed rows more, some tens of milliseconds.
Nothing is remembered: one hub must not make the next thousand runs of its shape expensive.

| The same 6,000 queries on three nodes | Before | After |
|---|---|---|
| In stages | 9 | 0 |
| With a search of the text index | 36 | 6 |
| With a hash join | 141 | 37 |
| Rows of all steps | 3,812,000 | 959,000 |
| Rows of the query at p99; at p99.9 | 2,365; 43,792 | 2,370; 5,517 |

At full size, a few short queries still ran for a minute. Their subject was the most updated one, and its two patterns were estimated at 4,453 and 2,361 rows for 5 and 1:
counts include old versions. The guessed plan now gives a constant subject at most four rows. Counting only visible rows would also help measured plans, but costs a scan per estimate.

A node that serves all statements still plans with measured sizes, which cost it no message.
