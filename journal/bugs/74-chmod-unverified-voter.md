# Bug 74: One dead node and a `chmod` on another stop the cluster

**Found by** the project's own records, and reproduced by an independent tester of liveness (a model).

**How it shows.** One of three nodes is down, and another restarts after a `chmod` of its files. It is unverified, and waits for the first.

**Cause.** A new change time of the log's files counts as a restored copy.

**Options.** An older copy that `cp -a` or `rsync -a --inplace` writes into the existing files must still be caught. It keeps their inode numbers and
birth times, and sets their modification times back. What it cannot bring back is an inode that has been deleted.

| Option | Verdict |
|---|---|
| Identify the files by inode number and birth time | Unsafe, for that reason. The peer that [knows a later state](08-rolled-back-voter.md) may be the one that is down |
| A file that is written at a clean stop and deleted at the start | Chosen, with a renewal of the stamps while the node runs |
| Rename a file before each acknowledgement | Added later. It covers a kill too, but puts a rename on each commit, and can make `cp` and `chmod` of a running node's files fail |
| Replace a file once per term, and wait only for that term's leader | Not built. It needs a third kind of voter in the admission rule, and does not help if that leader is the voter itself or the dead node |

**Fix.** See [a change of attributes](../voter-files.md#a-change-of-attributes). The first plan wrote the record when the log closes. That code never runs in a server,
whose event loops stop first, so the record is made from the files instead.

After a kill, [the run file](../voter-files.md#the-run-file) tells a `chmod` from a restore.

**The last case.** The attributes change between a power loss and the next start. Compare two runs. In one, the voter loses power at time T,
and gets a `chmod`. In the other, its files are copied at T, it acknowledges a commit, loses power and with it the rename, and gets the copy back by `cp -a`. Both runs leave the same
names, inodes, contents and times. Only a directory fsync per commit can tell them apart, and it [was added](new-restore-in-place-without-times.md).
A file system without birth times gets neither fix.

**Cost.** Three fsyncs at a stop and one at a start. A voter reads two stamps twice a second, off the commit path.

**Tests.** Both cases of `FileAttributesTest` with a change of attributes fail without the fix. Of its 64 restores in place, 32 fail if the record omits its inode, and 8
if it omits the contents. The simulation now changes the attributes after half of its graceful stops, and puts half of its old copies back in place.
`liveness-j18-unverified-voter` passes. So does a scenario that kills the node, which failed before the rename, as did `twoVotersServeAfterAChangeBetweenAKillAndTheNextStart`.
`LeaderPollTest.votersServeAfterAPowerLossAndAChangeOfAttributes` was an expected failure until the fsync.

The new background task shifted the schedules of `VoterVersionsTest`, and its seed 18 failed through a flaw of the test. Its last `changeVoters` returned after 0 ns, on the committed voters
of a leader that was about to step down with an uncommitted change to the dead copy's address. Nobody repeated the request, as the sequencer does. The test now also requires a commit before that step.
Its faults, seeds and limits are the same, and 300 seeds pass.
