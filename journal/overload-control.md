# One owner of overload control

## Problem

Two classes observed a node's requests. `LoadThrottle` derived pressure from latencies, and five setters passed that signal
to compaction and copies. `QueryScheduler` measured its own rate of short queries for long queries and exchanges. Reading them showed three defects:

- Analytic queries counted as slow requests. Two in 200 ms put an otherwise idle node under pressure, which slowed its loads and compactions.
- Commits without `WHERE` did not count for long queries and exchanges, so a node that served only those gave long queries every core.
- An interval ended only when somebody asked, so the first compaction after a quiet hour could see that hour's pressure.

## Choice

`OverloadController`, one per `Environment`, is now the only observer. It has no lock, since background threads call it too.

| Signal | Meaning | Users |
|---|---|---|
| Serving | 10 requests/s within the last 5 s | Threads of a load's merge, and its term batches in flight |
| Request load | The rate, up to 10 per core and second | Cores of long queries; page size and rate of exchanges; stage placement |
| Pressure | Over 1% of the last 200 ms missed `query-latency-target` | Rates of loads, moves, copies, compaction and the text index |

Each user keeps its own actuator, because their units differ: quads, bytes, or time. [One scheduler](background-scheduler.md) later replaced those.

Exchanges still follow the rate and not the latency. Their bytes delay requests on the receiver and on the network, which the
sender's pressure does not show, and a stage of 100 ms is over before an interval ends. We did not measure that alternative.

On the leader, `HostContention` was merged into `SlowNodeDetector`, without a change in behaviour. Both measurements remain:
round trips find a machine that is ten times slower, and withheld CPU time finds one that would be slow in a role ([snapshots](snapshots.md)).
