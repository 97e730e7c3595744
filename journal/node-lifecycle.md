# One state machine for trust in a node's files

## Problem

By 0.3.0, "may this node trust its files?" had been answered [one bug at a time](voter-files.md). A log was verified if any of three
proofs held: the stamp of `origin`, a stop record, or the run file. A background task renewed the first. Seven marker files held one bit
each. Admission was three booleans in two classes, and the conditions were spread among the file reads that fed them.

The documents had lost track too. The README listed a `chmod` after a power loss as a known issue, with an expected failure in
`LeaderPollTest`. That test had passed since the run file's directory was synced before each acknowledgement.

## Design

| Part | Job |
|---|---|
| `DirectoryInspector`, `LogInspector`, `StatusPoll` | Turn the data directory, the log's files and the voters' answers into one immutable record each |
| `TrustPolicy` | One pure function per record. `TrustPolicyTest` states them as tables |
| `NodeLifecycle` | Holds the phase, refuses a skipped one, and answers `mayVote` and `mayServe`. A halt fences it, and a `DivergenceException` or damage among its causes becomes a durable flag |
| `NodeStateFile` | The flags `damaged`, `decommissioned`, `diverged` and `unreplicated` |

A log member passes through `POLLING`, `CLAIMING`, `CONFIRMING` (the [witness poll](witness-poll.md)), `CATCHING_UP` and `VOTING`, and
returns to the first if another process claims its ID. It takes part in Raft in the last two. An unverified log becomes verified only at the last.

Two parts of the first plan failed on paper:

- One reader and one decision for all evidence. The log's evidence needs its recovered segments, which need the decision about the
  identity, and the peers answer later still.
- One chain of states up to "serving". Most nodes are no voters and never leave `POLLING`, and an unverified voter serves the leader's snapshots safely.
  So the state is a pair.

## One proof in place of three

The [run file](voter-files.md#the-run-file) is durably renamed before each acknowledgement, and `chmod` changes neither its name nor its
inode number, birth time or modification time. A restore either deletes that inode, or leaves a name that is ahead of the log.

| Deleted | What covers its case |
|---|---|
| `origin`, whose absence meant "unverified" | The absence of the run file, which was deleted along with it |
| `restored` | A suffix of the run file's name |
| The renewal of stamps, with two `stat` calls twice a second | No stamp in the proof changes with the attributes |
| The stop record, and the new run file at a clean stop | The run file. A stop writes nothing, so every start takes the path of a crash |
| The stamp hash of 0.2.0 | Such a log is unverified once, as the documents already said |

One case would have been lost. The new run file at a clean stop also exposed a copy with the same entries and vote, but without a
promise to ignore a peer's earlier process. After a kill, that copy passed in 0.3.0 too. Now a voter replaces its run file before it answers a peer's
claim, which covers both, for one replacement per restart of another voter.

## The flags are in the file's name

| Option | Verdict |
|---|---|
| Flags in the contents | Not built. One flipped bit would lose `diverged`, a restore in place would clear it, and setting it would need free space. The markers had only the last weakness |
| Flags in the name | Chosen. A change is one rename. A restore can add a second file, and then the flags of both count |

The old markers are read as flags, and deleted only after the identity has a version that earlier releases refuse.

## What stays

**The directory fsync per group commit.** Without it a power loss can undo the rename. A copy from before that commit, restored in place, then leaves
exactly the files of a power loss before the commit and a `chmod`. Change times could tell a restore from a plain restart, but not from the `chmod`.
The witness poll helps only if a node that knows the commit is reachable. Its [measured cost](bugs/new-restore-in-place-without-times.md) is 0.4 ms at the median.

**File systems without birth times.** There a restored run file can get the inode number and the modification time of the deleted one, and `stat` then shows
what it shows after a `chmod`. Safety wins: the log is unverified if the last change of its sync mark was not a write. Unlike in 0.3.0, that includes a `chmod` of
a running voter that writes nothing more before it stops. [Inode generations](bugs/0.4.0/106-chmod-without-birth-times.md) have since narrowed this case.

## What the simulation finds

Every simulated start now follows a change of all files' attributes. Old copies come back in three ways: into new files, in place, and in place beside the
current run file. `TrustedFiles` checks the verdict at each start in both directions, so a wrong one fails the run even if the peers would have prevented a loss.

| Planted in `TrustPolicy` | Failed seeds |
|---|---|
| Nothing | 0 of 60 |
| A run file that is ahead of the log is ignored | 1 of 40 |
| Other inodes are accepted | 3 of 40 |
| Any change of attributes counts as a restore | 4 of 4 |

On real processes, two of three voters of 0.3.0 were killed while the third was down. One had its ext4 image copied without an unmount, as in a power loss.
After `chown -R` and `chmod -R` both served with this build, and again after a second such round.
