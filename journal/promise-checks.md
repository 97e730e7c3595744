# Checks of the promises after the redesigns of 0.6.0

## Problem

Tentative delivery, the filter of terms, chained updates, validation by key, pieces and the shuffle had each been tested by their authors, mostly in the simulation.
Someone who wrote none of them ran them together on real processes. **No run found a loss, a wrong answer or a second ID.**

All runs were on one machine with a load average of 60 to 180, and all but one with `-XX:TieredStopAtLevel=1`. So the rates are low: the log rarely had full rounds, and chains were short.

## Recorded histories

Except for the last row, `tests/history/run.py` ran with 3 zones, `--relay-threshold` 2 or 4, no read copies, ranges of 32 to 512 KiB, and a `retention` of 40 or 60 s.

| Commit | Nodes | Workload | Requests; commits | Faults of nodes; of messages | Violations |
|---|---|---|---|---|---|
| c245ef4f | 6 | Loads, replacements, shapes, roles | 3,154; 327 | 3, with a power loss of all; 57 | 0 |
| 187fe5ba | 21 | Loads and replacements beside editors; 2 ms of round trip | 13,451; 5,828 | 9, with zone outages and a slow leader; 0 | 0 |
| 8b0ebf4f | 9 | Hot keys | 2,838; 1,328 | 6; 77 | 0 |
| 8b0ebf4f | 9 | The same, with late streams, reservations and filter polls | 2,715; 1,279 | 8; 193 | 0 |
| 91f47757 | 21 | Hot keys, loads, replacements and roles; 2 ms of round trip | 25,535; 7,522 | 13, with two power losses of all; 0 | 0 |
| 91f47757 | 3 | The defaults, with jobs and restores, and without relays | 16,961; 6,441 | 9; 33 | 0 |

The saved metrics show that the new paths ran. The first run on 21 nodes had 159,981 `relay.stream.push`, 994 `lexicon.readHashes`, 130 `leader.acquireReservation`, 25 `log.getChanges`, 548 `query.forwardFetch`
and 22 `load.beginShuffle`, and 662 of 4,715 queries ran twice. No metric counts acknowledgements from tentative copies, or the members of a chain.

## Rolling upgrade from the release build of 0.5.0

| Cluster | Result |
|---|---|
| 9 nodes with relays, to b84f4e7a | Passed: upgrade, rollback, upgrade, finalization, and 37 restarts. `verify` checked 75,547 reads and 28,061 commits, with 19 loads. `check` found 3.9 million statements consistent |
| 7 nodes on 4 cores, to 187fe5ba | All restarts and joins succeeded. No verdict on the history, because the restarts outlasted the clients |
| 10 nodes, `DISTRIBUTED_QUERIES=always` | Likewise, with no error in the logs. Reads in forced stages exceeded the clients' timeout of 1 s on both releases, and the final reads took 12 to 19 s each, so the run was stopped |

## Aimed tests

These were throwaway scripts.

| Suspicion | Test | Result |
|---|---|---|
| Validation by key misses a read | One commit goes to a 0.5.0 node and to 7 nodes, two of them stalled. At its acknowledgement each node gets one of 74 query forms about it: new terms, templates and graphs, paths, datasets, computed terms, text, inference. One run had read copies | 8,617 equal answers after 1,231 commits; 3,685 of the answers had just changed. About 30% of the queries ran twice |
| Numbered variables or guessed parameters confuse two texts | 5,000 queries of 53 forms, with names such as `?0` and `$a`, `?a<?b&&?c>?a`, and `:p?` before a variable, against 0.5.0 | Equal rows, headers and errors |
| Transfers on replicas, shuffles, stored terms or pieces lose rows | 10 loads, replacements, `COPY`, `MOVE` and `DROP` of 40,000 statements or more on 124 ranges, under 5 kills and 8 pauses, against a model | 160 equal answers, with forced stages |

The first test found a planted `mayMintTerm` that ignores listed terms, once in 623 queries. It missed one that ignores templates, in 301 queries.

Reading found no fault in validation by key, the filter and the prediction of IDs, the stream cursors and tentative records, or the chains. The code of pieces and of the shuffle was not read.

## Findings

- **The history checker never delayed a stream of the log.** Its list named `log.stream`, which is no method, and lacked the relays' methods, `leader.acquireReservation` and `lexicon.readHashes`. They are in it now. Nothing checks that the list names real methods.
- The rolling upgrade discarded its history if the clients ended before the last restart. It now prints the verdict before it fails.
- **Small clusters hardly deliver tentatively.** Five nodes are voters, the commit markers need two others, and with 7 nodes those are the relays and have no members. Use 9 nodes or more.

## Second series

Another reader, on a machine with a load average of 50 to 300. The options were as above, with ranges of 64 or 128 KiB.

| Commit | Nodes | Workload and faults | Requests; commits | Faults of nodes; of messages | Violations |
|---|---|---|---|---|---|
| 0d822836 | 9 | 60 clients; wiped, rolled back and corrupted disks, and a power loss of all | 168,067; 76,164 | 13; 0 | 0 |
| 0d822836 | 5 | The defaults, with jobs and restores | 16,485; 5,587 | 14; 100 | 0 |
| About c6fef934 | 21 | Replacements, roles and undo; dedicated voters | 46,209; 17,885 | 23; 160 | 0 |
| c58eb0a4 | 9 | Forced stages, on a starved machine | 7,106; 141 | 4; 91 | 2 wrong commit times; 6 by an outdated check of dry runs |
| 4aab74af | 9 | Forced stages, and changes of the members | 15,110; 5,133 | 12; 210 | 0 |
| 23a14cd8 | 9 | Held loads and the archive, on a starved machine | 24,934; 3,574 | 3; 0 | 0 |
| 23a14cd8 | 9 | Refused connections | 11,872; 4,593 | 12; 0 | 0 |
| b6551511 | 5 | Faults of disks, and restores under faults | 43,367; 15,586 | 21; 158 | 0 |
| c6bff3ba | 3 + 3 | A standby under faults, and its promotion | 8,033; 1,917 | 20; 126 | 0 |
| d94237de | 21 | Held loads, replacements, roles and undo; dedicated voters | 57,868; 22,243 | 17; 155 | 0 |
| d94237de | 5 | The defaults, with forced stages and relays | 8,445; 2,451 | 6; 203 | 0 |

**No run had a loss, a wrong read or a second ID.** They led to four [fixes](bugs/0.5.0.md): commit times that stood still, elections without end on slow disks, a cancelled job that was listed as running, and a crash of the loader.
Two of those were no violations, and showed only in the logs and the responses, so read both. Starvation found what the injected faults had not.

The rolling upgrade from 0.5.0 to 0d822836 passed on 9 nodes with read copies: 348,545 reads and 129,835 commits, and 40 replacements by the `load` commands of both releases in mixed, rolled back and finalized clusters.
It passed again to c6bff3ba, which has only one read path, on 6 nodes with read copies: 156,719 reads and 59,046 commits.
On 21 idle nodes, dedicated voters of 0.5.0 with storage nodes of 63215ae9, and the reverse, answered correctly through every node, also after a rollback and the finalization.

On 4aab74af, 85 of 87 earlier scenarios on commits, loads, reads and stages passed. The other two could not inject their triggers: one waits for a replica's merge of a joined load, which the shuffle has replaced, and one looks for the holder of a profile. 24 new simulation seeds passed, and 40 more on b6551511.

The proxy had a list of 60 methods, and over half of those in use were not in it. It now takes them from the nodes' metrics. The checker also compares a 403 with the other outcomes of its key.

In an overloaded CI, a dozen tests failed because healthy nodes lost contact. No recent change explains that: on the same 4 cores beside 28 busy loops, 0d822836 had 9 elections and 8 refusals in two runs, and 6de777fd had 3 and 0.
The likely cause is the kernel's autogroups, which give all of CI one share of the CPU, and each node of a `cluster start` beside it another.

## Tests that the redesigns had changed

| Test | Verdict |
|---|---|
| `DivergedCoordinatorTest` | Weaker: the coordinator could learn the point from its own task. It now refuses that task, and a planted fault fails it |
| `ProbeTargetsTest` | Weaker: a slower voter, and no overdue probe. Both are restored |
| `admin_checks.py` | Right, but wider than needed. A retry now dates only from attempts that may have left an outcome |
| `CommittedTermsTest`, `TargetSelectorTest` | Weaker, because the product was. The backfill has since restored the first; the second went with the profiles |
| `StageSimulationTest` | With one piece per node, two slow nodes cost 250 ms instead of 185, since a late piece is repeated whole. With four pieces the old bound holds |
| `HotKeyTest` | Its bound of 4 submissions per update is the worst case of the protocol; 3.5 occur |
| `ReplicaRepairTest`, `DerivedSpaceTest`, `DelegatedStagesTest` | As strict as before |
| None for the keys of a merged lookup, and none that failed without a chain's terms | `MergedLookupTest` fails if one key is omitted, or the span is recorded. `ChainDictionaryTest` has no cache to hide behind |

## What remains

- `leader.submitRelayed` has never run in a recorded history, since Python clients reach about 300 commits/s. Nor have dedicated relays, which need 42 nodes.
- The proxy is one Python thread. With 21 nodes or a starved machine, it causes outages itself.
- Late responses: the proxy delays and repeats only requests.
- `test_declared_copy` has failed under overload for an unknown reason. Four starved runs did not reproduce it.
- The `rollback` fault does not sync its copy. That is the likely reason for an empty `cluster-version` after a later power loss of the same node, which the node reported and survived.
