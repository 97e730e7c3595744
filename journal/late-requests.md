# Late, lost and repeated requests

**Problem.** A node closes a silent connection and repeats its request on a new one. The kernel can deliver the first copy minutes later.
In 0.4.0 only commits allowed for that. Ten bugs (1, 14 to 16, 35, 36, 62 to 64 and 117 in `bugs/0.4.0/`) had three causes:

1. `LeaderClient.call` assumed that a request is harmless to repeat, and roles, bindings, names, jobs, decommissions, timelines and the finalization used it.
2. A sender took a temporary refusal as final, and deleted data or told its client.
3. Only the sender checked a condition, or the leader recognized a repetition from a bounded list.

## Changes of the metadata

These requests are now a `ChangeMethod`, which `call` does not accept. `LeaderClient.submitChange` counts unanswered attempts as for a commit, and
`ChangeAdmission` runs the handler between a `BeginChange` and an `EndChange` record. The latter holds the response or the refusal, and each later copy gets that.

| Option | Verdict |
|---|---|
| Only answer 504 after an unanswered attempt | Truthful, and needs no format, so it is what a cluster does before version 5. But a late start of a removed job still runs |
| A revision for each kind of state | One mechanism per caller, and a sender still cannot tell its own change from another's |
| Outcomes in the leader's memory | Each election turns the requests in flight into 504, also a job's checkpoint |
| The ID inside the change's own record | Atomic, but changes eight stored types, and a refusal has no record |
| One marker after the change | A new leader may keep the change without its marker, and execute the repetition |
| A marker before and after | Chosen. A `BeginChange` alone means that the outcome is unknown: 504 |

The header precedes the old encoding of the arguments, so the methods keep their names and one handler serves both versions.

A request is executed only in the term that its sender knew, and only until the log has been beyond its first attempt for 30 s. The leader has no other measure of
a sender's time. An idle log advances with each checkpoint, which adds a sixteenth of `retention`.

A request without the header has no known age, so the leader refuses it from version 5 on. A sender that the finalization has overtaken repeats it with one.

A restore job's changes of names, roles and bindings also name the job's version, which the leader checks. Otherwise a delayed request, or an owner that was paused between two calls,
could bring them in after a cancellation or a takeover (`LateChangeTest.aLateChangeOfAJobDoesNotFollowItsCancellation`).

A decommission does not pass the write guard, because it is the remedy when members are unreachable.

**Cost.** Two more small log entries for each change, also for each checkpoint of a job, and one round of the log for a refusal. Nothing on the path of a commit.

## Why a late copy of each request is harmless

From reading the code, except where a test is named.

| Request | A late copy |
|---|---|
| Commit, abort, publication | Finds the outcome of its ID, or is refused as too old or of an earlier term. A request for a validation holds for every copy with the same positions. Other refusals are final only if no attempt is unanswered |
| Reference to staged terms | Finds the reference or the abort of its ID (`DelayedTermReferenceTest`). A lookup that has expired stays so, also for a later leader |
| Roles, bindings, names, jobs, decommission, finalization | Finds its `EndChange`, or has expired (`LateChangeTest`) |
| New timeline | The same, and the leader refuses it if a commit follows the snapshot that the sender found empty |
| `leader.intern`, `leader.internBulk` | Mints only terms that were not minted since its lookup, or nothing. An unused term changes no answer |
| `leader.beginLoad` | Opens a load that nobody keeps alive, which is aborted after its timeout |
| `leader.prepareLoad`, `leader.keepLoadAlive`, `leader.abortLoad` | A load's ID is a log position, and a closed load never opens again. A sender discards a load only through the log |
| `leader.reservePatterns` | Holds back other writes for at most its lease. Only progress depends on it |
| Staged segment, seal | Refused, or deleted when the node applies the end of the load |
| Staged terms | Stay until the watermark passes them, which is when the leader stops accepting their reference |
| Discard of staged terms | Sent only for a batch or a part to which no record can refer |
| Join | Refused unless the leader reaches that identity at its address, if it is new or has been replaced. In 0.4.0 it displaced the successor (`LateChangeTest`) |
| Heartbeat | A node without a leader follows it for 600 ms, and its requests are refused for their term. One from before a stop of all nodes would keep a new process from forking the timeline; TCP does not deliver to a new process, and this was not tried |
| Progress report | Ignored, by its sequence number or by the heartbeat that it names (`StaleReportTest`) |
| Statistics | Misleads the placement until the next one |
| Copy of terms or versions | Only reads. Its response belongs to one copy of one gap |

## The simulation

It had missed all of this. It now stalls a link at a chosen request, duplicates calls, changes roles, bindings, jobs and names (`TruthfulChanges`), and checks that no record refers to deleted staged data (`KeptStagedData`).

With the fix of bug 1 removed, `KeptStagedData` failed in 1 of 270 seeds that mostly stall connections (multiples of 3 from 3,000; seed 3,162). The bug needs a bare majority, a missed batch and one leader throughout.
Earlier forms of the fault did not find it in a few hundred seeds: with stalls as a quarter of the faults, there were only 0.3 of a reference per run, and held messages were dropped if a partition was in force when they were due.
