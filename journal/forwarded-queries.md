# Forwarded queries: snapshots, holders and rare shapes

This design was [deleted](one-read-path.md).

## The snapshot

A [holder](column-copies.md) used to take the snapshot after the hop. Among 200 nodes that is worse than one more round: a node may ask the voters directly 33 times per second, and a holder gets more queries than that.
It would go through its relay, which takes [9 ms instead of 3.6](snapshot-quorums.md). The senders get 20 queries per second each.

| Option | Rounds | Verdict |
|---|---|---|
| The holder asks | 2, or 3 through a relay | Replaced |
| The sender asks, and then forwards | 2 | The fallback |
| The holder runs at the sender's known snapshot, which is confirmed meanwhile | 1 | Only while commits are rare |
| The holder runs at its applied position, and reports where the result is the same | 1 | Chosen |

The holder follows the log for its predicates, so it knows the last change of each, and of each of their subjects and objects. What a query has read comes from the recorder of [serializable updates](serializable-updates.md): at first the
query's triple patterns, and its single lookups if those patterns have changed recently. A load, a skipped record or a new filter counts as a change of everything. A read of any other predicate is valid only at the position itself.

The sender requests its timestamp T after the query has arrived, as for a local query. It writes the result only if T is in the holder's interval and the holder's history is its own, and names T as the snapshot.
So the client sees exactly the state at T, never the holder's position, and the argument for monotonic snapshots does not change.

With 24 nodes in one process and 20 commits/s, 1% of the early runs were repeated. A query then takes about 1.4 rounds including the snapshot's, against 2.3; this is computed from the counted rounds and hits.
The snapshot's three probes remain, so the target of 2 calls holds only without them.

On 201 machines at 2,000 commits/s, 12 to 19% of the queries were repeated, probably because the holder had not yet received the snapshot's log. The median node's mean rose from 5.1 to 8.9 ms.
The sender now [extends the interval](speculative-queries.md#under-commits) for unchanged predicates. Another shape takes the fallback if it misses over half of the time, and not a quarter, since a miss is hardly slower.

| Planted fault | Caught by |
|---|---|
| The sender ignores the interval | `QueryRouterTest` |
| Absent constants are not recorded | `QueryRouterTest`, but only after a case was aimed at it |
| Retractions do not count as changes | One of the two simulations of `ColumnCopyTest` |

## Slow and overloaded holders

On real machines, one in five loses much of its CPU to the host and has three times the round trip. A sender in a large cluster reaches each holder only every few seconds, so it remembers the delay,
without the execution time, with a half-life of 20 s. The hedge delay follows the median, because the 97th percentile would need a minute to fall again at 20 queries per second.
In the working day on 201 machines, 6% of the attempts were cancelled, which is above the first budget of one hedge in 20 queries. It is now one in 8.

At a sudden peak the holders are too few. One refuses when its oldest waiting query is older than three of the sender's own runs. The limit thus rises when all nodes are busy,
where running a query without copies would only take more CPU.

24 processes on a saturated machine, 2 million triples, 3 ms of added round trip, 200 queries/s through the other nodes; one run each, and no query failed. The p99 of each second, in ms:

| Fault of one of the busiest holders | Before | During |
|---|---|---|
| Paused for 10 s | 31 to 58 | 23 to 56 |
| Killed | 28 to 45 | 28 to 54 |
| Restarted | 22 to 25 | 22 to 39 |
| Stopped for 70 of every 100 ms | 20 to 27 | 18 to 35 |

That is a fifth of this cluster's peak, not 70%. With 400 clients in a closed loop it answered 1,050 queries/s without a failure, and about one attempt in eight was refused, hedged or abandoned. The nodes shared their cores,
so this does not show what refusing gains.

Nine processes with a peak of 8,600 queries/s later got 6,000 while one was killed. None of 144,000 failed, and the slowest took 103 ms; one run.

## Rare shapes

Routes went by a hash of the shape, so a new shape was never forwarded, and a thousand rare ones never paid for a column. Now nodes also get the columns of all holders. They predict
a query's columns by following its patterns from its constants. The coordinator adds rare shapes in the order of their savings per byte, and keeps the best prefix.

The same cluster then got 19,500 random walks of two to five patterns through the schema, with 11,152 distinct shapes, at 150 per second. All answers agreed with a separate evaluation.
In the first 10 s, 55% were forwarded to the profiles of the earlier workload. From 20 s on it was 76 to 79%, at about 1.4 calls per query without those for statistics. Small columns were still added for 90 s.
