# Bug 74: One dead node and a `chmod` on another stop the cluster (fixed except after a crash)

**Found by** the project's own records, and reproduced by an independent tester of liveness (a model).

**How it shows.** One of three nodes is down, and another restarts after a `chmod` of its files. It is unverified, and waits for the first.

**Cause.** A new change time of the log's files counts as a restored copy.

**Options.** An older copy that `cp -a` or `rsync -a --inplace` writes into the existing files must still be caught. It keeps their inode numbers and
birth times, and sets their modification times back. What it cannot bring back is an inode that has been deleted.

| Option | Verdict |
|---|---|
| Identify the files by inode number and birth time | Unsafe, for that reason. The peer that [knows a later state](08-rolled-back-voter.md) may be the one that is down |
| A file that is written at a clean stop and deleted at the start | Chosen, with a renewal of the stamps while the node runs |
| Rename a file before each acknowledgement | Not built. It would cover a kill too, but puts a directory operation on each commit, and makes `cp` and `chmod` of a running node's files fail |
| Replace a file once per term, and wait only for that term's leader | Not built. It needs a third kind of voter in the admission rule, and does not help if that leader is the voter itself or the dead node |

**Fix.** See [a change of attributes](../voter-files.md#a-change-of-attributes). The first plan wrote the record when the log closes. That code never runs in a server,
whose event loops stop first, so the record is made from the files instead.

**What remains.** The attributes change between a crash and the next start, or in the half second before a stop. Compare two runs. In one, the voter is killed at time T,
and gets a `chmod`. In the other, its files are copied at T, it acknowledges a commit, is killed, and gets the copy back in place. Unless that commit created or removed a
directory entry, both runs leave the same names, inodes, contents and times. So only the third option could tell them apart. A file system without birth times gets no record.

**Cost.** Three fsyncs at a stop and one at a start. A voter reads two stamps twice a second, off the commit path.

**Tests.** Both cases of `FileAttributesTest` with a change of attributes fail without the fix. Of its 64 restores in place, 32 fail if the record omits its inode, and 8
if it omits the contents. The simulation now changes the attributes after each graceful stop, and puts half of its old copies back in place.
`liveness-j18-unverified-voter` passes. The expected failure `test_chmod_unverified_voter` now kills the node.

The new background task shifted the schedules of `VoterVersionsTest`, and its seed 18 failed through a flaw of the test. Its last `changeVoters` returned after 0 ns, on the committed voters
of a leader that was about to step down with an uncommitted change to the dead copy's address. Nobody repeated the request, as the sequencer does. The test now also requires a commit before that step.
Its faults, seeds and limits are the same, and 300 seeds pass.
