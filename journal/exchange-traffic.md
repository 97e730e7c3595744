# The traffic between stages

## Problem

On 201 machines with 2 billion triples, the analytic shapes had a geometric mean of 550 ms alone and 911 ms in the working day, which ran at five sixths of its rates (one run). That is near the targets.
But a query made 19,000 calls for pages, and the machines sent 9 GB/s in the day against 0.6 with only short queries and commits. Those figures count the tunnels too, and the day's include a load and the filling of copies. The network's p99 rose from 25 to 63 ms.
So the aim became fewer bytes and calls per query, rather than less time. **Nothing below has run on separate machines.**

## Bytes

24 nodes in one process with 10 million triples and no copies. The stage planner assumed 200 nodes, with its fixed costs divided by 200. The figures are the outputs of all stages of the 13 shapes, from one analyzed run each.
They count a broadcast once, and omit remote reads and relay tasks. Blocks are smaller and IDs shorter than at full size.

| Build | All shapes, MB | `triangle-count` | `most-cited-papers`, whose plan stays |
|---|---|---|---|
| Before | 27.2 | 10.4 | 1.01 |
| Sorted blocks, and a cost of 96 ns per byte that all nodes share | 16.8 | 5.6 | 0.61 |
| Also measured owners of subjects | 15.9 | 3.9 | 0.60 |
| Also 240 ns per byte (chosen) | 15.0 | 3.9 | 0.57 |

- **Sorted blocks.** The order of 2,048 rows holds about 9 bits per row. One counting pass over the key's high bits suffices to store those in unary, and it keeps runs, which take one bit per row. Exchanges that were in both plans became 20 to 40% smaller.
- **A cost for traffic.** A plan had paid only for its own time, so it sent both sides of a join to many nodes where one side could have stayed. The weight was chosen by the plans that it gives, not measured. Such joins run on fewer nodes, and some will take longer.
- **Measured owners.** The planner had assumed six statements per subject, and so far too few owners for some kinds. It shuffled stars that lie together. It now looks up samples of each variable's subjects in the range map. For the table, those counts were scaled to 183 nodes.
- **A class by subject was a remote read.** `?paper a :Paper` took its keys from POS, which suits complete copies. On the owners, every task read them from the same few nodes, and no report showed it.

## Calls

| Option | Outcome |
|---|---|
| Push pages, with credits | Designed, not built. A pair of nodes exchanges 1 to 100 kB, so each would still have a message. With its TCP acknowledgement that is two packets in place of three, and a connection that gets no answer is probed after 2 s. The calls would still grow with the square |
| Fewer receivers | Chosen. A hash stage now counts the calls that it causes on its senders. By the model, 80 million rows from all nodes go to 48 receivers instead of 71 |
| Relay tasks in a grid | Chosen. Senders and receivers form k groups each, and a task for each pair of groups regroups whole blocks without decoding them. The rows travel twice, so the coordinator decides by the exact sizes of the finished stage |

With 183 senders and receivers and up to 4 kB per pair, relay tasks need less than an eighth of the 33,489 calls (`RelayGridTest`). They are ordinary tasks, so backups and the recomputation of lost rows apply (`StageSimulationTest`).
With unscaled costs on the 24 nodes, the 13 shapes made 539 calls for tasks and pages instead of 828.

## Stars

Patterns that are scanned by subject arrive in the same order. `MergeJoin` runs the inner pipeline for the subjects that each batch spans, so a star needs no hash table and cannot spill.
One scan for all patterns was not built: by calculation it gains only from three patterns on, since a scan selects its predicate before it decodes.

With unscaled costs, building and probing hash tables fell from 17 to 9% of the query threads' samples, and encoding, sorting and routing rose from 8 to 13%. **Their CPU time per query did not fall:** 143 ms before and 155 after.
The geometric mean was 69 ms before and 38 after. Those are single runs of all changes together, at different loads of a busy machine, so they show no more than the absence of a large loss.

## Stripes of subjects

A kind with 2% of the statements is scanned and sent by 2% of the nodes. fa120f76 made a load deal its SPO ranges to the groups in four stripes each, which moves no data. On 99 nodes in four processes, the rows of all nodes were
then 11 times those of each stage's busiest one, but single queries made up to 34,000 calls, without relay tasks. Stripes also [cost short queries calls](forwarded-lookups.md#adjacency).
We had expected small kinds to take seconds on 201 machines. They took 0.3 to 1.1 s, so the commit was reverted. It may pay where a node has far more rows, as with 12 billion triples on 48 machines.

## Remaining, by expected gain

1. The join order ignores where rows are. `promiscuity-histogram` and `papers-by-country` move their largest rows twice, and `triangle-count` sends every path of two edges.
2. The loser of a backup runs to its end, and pulls its input.
3. A sort without a limit, and the decoding of results, run on the coordinator.
4. Runtime filters. In these shapes, the large joins either keep most rows or have tens of millions of keys.
