# One load state machine, and progress while nodes fail

## Problem

The sequence begin, keep alive, prepare, stage, publish, abort was written in `LoadGroup`, in `BulkWriter` and in the simulation's
`Loaders`, each with its own retries. The simulation therefore tested a sequence that no user ran. Two kinds of failure also
ended loads that had lost no data:

1. A range needed a majority of replicas with *all* its segments. If A missed one segment during a restart and B another, the load was
   refused at its very end.
2. A node's death loses the parts that it has sorted. If every node fails once in the time that the load takes, the load never ends.
   With three nodes killed in turn, one about every 9 s, a load of 36 million statements gave up after 25 kills and 222 s.

## The state machine

`BulkCommit` in the gateway has no threads of its own, so the simulation runs it. An abort always ends by asking the leader whether
the load was published, which only `LoadGroup` did before. That question now carries the last position at which the load was known to be
open: without it, a leader that has forgotten the outcome would answer "not published".

The first 200 seeds found one bug: a node that had restarted and had no range map threw from a step, on the gateway's loop, and halted.

## Missed segments

| Option | Verdict |
|---|---|
| Stage again under a new load ID | Repeats a quarter of the load, keeps all run files until the commit, and can fail the same way again |
| Stage the affected range again from the runs | The session that had the runs may be gone |
| Copy from a replica that has the segment, before the seal | Chosen. Needs one surviving copy and no loader |

The sealer asks the nodes what they have instead of trusting receipts, so any node can repeat it, and a staged file that a disk has lost
is copied too. Since missed segments are now cheap, staging no longer waits 5 s for a suspected node.

Still fatal: a replica that was down at the seal cannot be filled from a sealed one. If one of the two others is then lost for good before the
publication, the load fails, and says so.

## Lost sessions

Staging a session makes its work durable, but the ranges must be split first, and samples of the start of the input split them badly
([bulk-load.md](bulk-load.md)). So it must not happen in a healthy load. My first rule, "after the second failure", would have fired on the
loss of one zone, which costs only a third of the work. `SessionLosses` starts once more parts were lost than kept. A session then takes an
eighth of the parts between two failures. Counting parts instead of seconds needs no timer and makes the rule testable.

## Result

Three nodes on a shared machine, killed in turn with SIGKILL and restarted, one run each. `check` passed after all.

| Build | Statements | Kills | Outcome |
|---|---|---|---|
| Before | 36 million | 25 | Gave up after 222 s |
| After | 36 million | 3 | Loaded in 26 s |
| After | 96 million | 6 | Loaded in 45 s |

The input repeated one file of 12 million statements. A load that is shorter than a few failures does not show the difference: 12 million
statements loaded in 37 s before and 29 s after.

## Terms that fall back to the log

A full-speed load of 500 million triples on 48 machines took 266 s in place of 124 s, with one machine at 35% steal. The
log grew to 386 MB, the leader suspected all nodes every few seconds, and there were three elections. The code shows a loop:

1. One replica that was suspected or refused its part failed the staging of the whole batch, on all ranges. After three
   attempts without a pause, the whole batch went to the log.
2. The leader ordered such batches back to back, and sent each to ten nodes on the connections of its heartbeats.
3. It then suspected more nodes, and the ranges of a suspected node go to the log at once.
4. A discard could overtake its batch on a slow replica, which kept the batch until it expired, and could thereby reach its limit.

Now the reference names the ranges whose replicas have all confirmed, and only the others are staged again, 200 ms later.
The leader sends at most 32 MiB/s of large entries, copies included: 3 MiB/s of terms on 48 nodes. It refuses a batch that
would wait over half a second, and its loader starts over, by which time a false suspicion has ended. Replicas remember discards.

## Staging on a majority

With a zone down, every range lacks a replica, so all terms took the log: a quarter of what 600,000 statements/s need. A load of 25 million on 24 machines did not finish in 115 s.

We had rejected staging on a majority. A replica that misses a batch gets a gap and discards later batches, so if each of three missed a different one, the last would be nowhere.

| Option | Verdict |
|---|---|
| A higher rate through the log | The leader of 48 nodes would send about 110 MB/s beside its heartbeats |
| Keep later batches until the gap closes | Unbounded memory, and a second way to fill a gap |
| The leader counts only replicas that have missed nothing | Chosen. It orders every reference, so it knows who was left out |

`StagingQuorums` keeps the last position that each node has missed, and counts it again once it reports that position without a gap. A new leader assumes that every node has missed its first position.
The rule also applies if all voters have staged the batch; before, voters with gaps counted. The price is that a brief suspicion now costs a small copy.

In `LexiconFaultTest`, 8,000 terms with one of three nodes down added 375 KB to the log, and now add under 8 KB. With one of three real processes killed, a load of 10 million statements left 0.7 MB of log,
and `check` passed after that node returned. The rate was not measured again on separate machines.

## A second seal with fewer segments

A review asked what a publication proves: it names the nodes that had sealed each range, not their segments.
`ResealedLoadTest` showed a wrong answer, 16 rows of 45. One attempt seals all nodes, and its publication is delayed. A node
loses its seal, here to a disk restored from the middle of the staging. A second attempt seals it with what is left, since
sealed nodes give away no segments. Then the first publication is committed, and the node trusted it. The random
simulation had not found this.

| Option | Outcome |
|---|---|
| A node that has discarded a seal refuses another | A restored disk leaves no trace of the first seal |
| Seal only nodes that have all segments of their ranges | Two attempts may use different range maps |
| The publication holds a digest of each node's segments | A new log record, and read copies and collision checks would each have to pass the digest |
| A seal stores the keys for which it is complete | Chosen. The publication opens a gap for other keys, and read copies and collision checks are refused there |
