# When a voter may trust its files

Since 0.4.0, [one state machine](node-lifecycle.md) applies these rules, without `origin`, the stop record and the renewal of stamps.

## Problem

Three voters; C lags, A and B commit, B's disk loses that, A is paused, B and C start. At c011a3e they
elected a leader and lost acknowledged commits in three ways, all reproduced on real processes:

| B's disk | Why B voted |
|---|---|
| One flipped bit in the last record | No later frame proved that the record had been synced, so it was cut off as a torn write |
| Store directory deleted, identity file kept | A missing log was created empty under the old node ID |
| An older copy of the directory | The [rollback rule](raft-library.md#the-rollback-rule) accepted a majority after 2 s, and B itself was half of it |

A fourth fault: after a failed fsync Linux keeps the pages readable and marks them clean. Recovery read
them, called fsync, got success, and appended behind a hole.

The rollback rule could not simply wait for all voters, because two nodes of three must serve after an
ordinary restart. So the voter needs evidence of which kind of start this is.

## Telling a damaged tail from a torn one

| Option | Verdict |
|---|---|
| Sync a mark of the synced size before each acknowledgement | Exact, but two sequential fsyncs per commit |
| Put the size being written into the file's header, under the same fsync | A short tail is still either torn or damaged |
| Treat every invalid tail as possibly damaged, as "Protocol-Aware Recovery for Consensus-Based Storage" does for the last entry | The first plan. Dropped before it was built: one lost disk plus one ordinary power loss would stop three nodes for good, and a tail that vanishes whole would still go unnoticed |
| Overwrite a mark after each fsync and before the acknowledgement, and sync it 250 ms later off the commit path; beyond the mark, judge by the shape (chosen) | Exact after a kill, and after a power loss for all but the last 250 ms plus one fsync |

A power loss leaves each sector old or new, and the old contents are zeros or absent. So an invalid
record of which no sector is zero or missing has been damaged. What remains is damage that looks like
unwritten sectors, in the writes of the last 250 ms before a power loss. Those bytes on disk equal those of
a power loss just before the fsync, so no recovery can tell the two apart.

The mark is a file of its own, so that truncating or deleting a segment does not remove the evidence. It
has 56 bytes and cannot tear. It costs one `pwrite` into the page cache per group commit and at most
four fsyncs a second; neither was timed. It also holds the term and vote, which exposes an older `state`
file, and the known commit position.

A log that is shorter than its mark, or missing, at first cost the node its identity, like an empty disk.
That made it copy all its replicas for one bit in the log, even if it was no voter. Now only the log is
replaced, by an empty one that is unverified in the sense below.

## Telling a copy from the original

No program can choose a file's inode number or change time. The change time of a segment is useless
after a kill, because the last write is not on record. So the log has an empty file, `origin`, that is
written once, and the mark holds a hash of its stamp. Two ways of restoring leave `origin` alone,
because it does not differ:

- `rsync -a` renames new files over the changed ones, so the hash covers the mark's own inode too.
- `rsync -a --inplace` keeps the inode but sets the modification time back, so a mark whose change time
  differs from its modification time also counts. After a write the two are equal.

Such a log is *unverified*. The first step is to delete `origin`, so the doubt survives restarts without
a new field in `state`, whose format is unchanged. A log from c011a3e has no `origin` and is unverified
once: a copy taken before an upgrade is the most likely old copy of all.

Rolling back a block device, a file system snapshot or a virtual machine restores the stamps too. The
disk then equals that of a node which was down since the snapshot, and that node must vote. Only its peers can
tell the two apart.

## The run file

`rsync -r --inplace` [defeats both checks](bugs/new-restore-in-place-without-times.md). So the mark now records, instead of the stamp of `origin`, the inode number, birth time and modification time of a file
in the directory `run`. Its name holds the synced term, vote, segment and size, and it is durably renamed after each fsync and before the acknowledgement.

| Event | The next start finds |
|---|---|
| A kill or a power loss | The inode, with a name that is not ahead of the log |
| A restore that keeps other files | A name that is ahead of the log: unverified |
| A restore that deletes them | No such inode: unverified |

Each start, clean stop and other change of `state` replaces the file. No rename is ever lost, so a changed time of the mark is no
evidence of a restore.

## A change of attributes

`chmod` and `chown` advance the change times, as a restore in place does. Two more rules keep such a log verified.

A node that stops cleanly checks the stamps as a start would. If they match, it creates the file `stopped`, with a hash of that file's own inode
number and birth time, and of the contents of all files but the segments. A start deletes it durably before it writes anything else, and trusts the
log if the hash matched. That is safe:

- The inode of a record exists only from one stop to the next start. A later file may get its number, but not its birth time. So a
  matching record proves that the node has not run on these files since.
- A restore that leaves the record alone changes the mark, the state or the versions, and so the hash. An older segment is shorter than the mark says.

A running voter knows its own state. When it finds the stamp of `origin` changed, it writes `state`, `origin` and the mark again from memory, and the
mark exposes any segment that was restored. [Bug 74](bugs/74-chmod-unverified-voter.md) has the case that no rule covers.

## What the peers know

Each voter has a `DiskVersion`: a generation that counts its runs, a random token of the run, and a sequence number
that advances twice a second. It announces a version only once that is on its disk, on every message. The leader's
heartbeats and every status pass on what the sender knows of the others, and each voter saves its table with its own
next version. An intact disk is therefore never behind what anybody knows of it, and one that is behind is unverified.

A start has two rounds of statuses. The first collects that evidence. The voter then saves a generation above all
reported ones, and asks again. A peer answers the second round only after it has saved that generation, and from
then on ignores other processes with the node ID. A copy is unverified, so it needs the second answer of all
voters: the original is shut out of every majority before the copy enters one, and the statuses that set the copy's
vote floor are taken after the original's last acknowledgement. A process that is shut out starts over as an
unverified voter. [Bug 07](bugs/07-two-processes-one-id.md) and [bug 08](bugs/08-rolled-back-voter.md) have the alternatives.

## Whom an unverified voter waits for

The first guess was "a majority of the others", three of the four others among five voters. It is not
enough. The silent voter may be a leader that still counts B's lost acknowledgement, and whose append
reaches a third voter only after that one has answered B. Or it may be a candidate that holds B's lost
vote for a term that nobody else has seen. Hearing the leader makes it forget B's progress, and hearing
the candidate reveals the term. Waiting for all voters covers both, and costs little: where the others
could cover B's quorums they are a majority, serve without B, and replace the silent voter.

- The voters are those of the longest reported log. A removed voter has released its entries, so its
  empty answer looked like agreement; it now reports its vote floor, which shows that later voters exist.
- Reports to an unverified voter never expire. Otherwise A could answer once, fail, and be disregarded.
- A node that is not among the voters needs only a majority of verified ones. Otherwise, after an upgrade,
  no node could replace a dead voter.

## A founder with half a log

Seed 7075 at b9983cb lost commits with one bad disk. The founder had lost its log and was copying it, when a power loss
ended the copy within the first entries. Those name the founder as the only voter. So at the next start "all voters" had
answered, and it elected itself in a higher term. Any other prefix is safe: the next change of voters reached a second
member of it, whose answer names the later voters.

| Option | Verdict |
|---|---|
| The vote floor from the others' commit positions | Existed, and is why 7,000 seeds passed. But voters that have just restarted report position 0 |
| Make the longest reported log the floor | Not built. Its last entries may be unsynced, and could then never be reached |
| Before a follower stores entries in which it is the only voter, it raises its floor past them | Chosen. The leader's log must continue, because it names the leader |

A sole voter below its floor stays unverified and waits to be called. `VoterFilesTest` cuts the power after each disk operation of the copy.

## Failed fsync

Recovery writes the records again that no later frame proves synced, checks them once more in case a page
was evicted meanwhile, and syncs. The write-ahead log of the replica shares that code.

## Commits that the cluster lacks

A restarted voter knew no commit position, so it let the leader overwrite its log; its replica then
halted on the hash at every start. Now the mark's commit position protects the entries, and the status
exchange covers a voter that the cluster has removed. A replica accepts a hash mismatch only from the
leader, since another voter may be the odd one. The node leaves a marker, because the evidence ends
when the cluster releases that part of its log.

## What the simulation finds

Seeds that fail out of 150 when one check is removed; all 150 pass with none removed:

| Removed | Failed seeds |
|---|---|
| The comparison of a segment's tail with the mark, and the shape of the tail | 17 |
| The checks for a missing store and a missing log | 7 |
| The comparison of file stamps | 7 |
| The comparison of the lexicon with the checkpoint's term counts | 6 |
| The rewrite after a failed fsync | 7 |

Three of 2,500 further seeds showed a node that gave up its identity needlessly. A node that has just
joined had recorded no peer yet, and so took itself for unable to copy a log.

## Elections when a zone returns

On 48 machines a leader was deposed when a zone came back. No logs of that run exist, so the cause is
inferred, and reproduced in `ReconnectionTest`. Connections that were silent for 5 s are closed, and each is
retried with a timeout of 1 s, so returning voters reach their peers one by one. Until they hear the
leader they granted every pre-vote. Two of them and one follower that missed heartbeats for 0.5 s are a
majority, and that is the moment at which every node has dozens of TLS handshakes on its control thread.

Pre-vote requests now carry the length of the leader's silence. Two voters whose silences differ by more
than the lease agree only once the shorter has lasted 0.9 s, by when a leader that lacks both has stepped
down. An ordinary failover is unchanged, because all voters lose the leader together. A stall of 650 ms
deposed the leader in the first seed of all four cases before, and in none of 80 runs after. A leader that
stalls for longer than 0.9 s is still replaced.

## Another voter's files

The sync mark checks only a vote's rank and a segment's size. So a voter opened with the leader's state file, and with a deposed leader's segment whose uncommitted entries replaced committed ones (`VoterFilesTest`).
The state and the first record of each segment now name the node, and another node's file counts as damage. Files of earlier releases name none; the next append starts a new segment.
