# Bug 07: Two processes with one node ID split the cluster

**Found by** two independent testers, of leads and of follow-up cases (models).

**How it showed.** A copy of a voter's directory ran beside the original. The member's address alternated between the two.
In a partition both sides acknowledged commits, each with one of the two processes as its second vote.

**Cause.** The log knew a voter by its node ID alone, and the leader took every join of a known ID as a change of address.

**Options.**

| Option | Verdict |
|---|---|
| Call the recorded address, and refuse the join if the node answers | Necessary, to stop one process. Not enough: the original may be paused, and the log does not wait for the join |
| A copy gets a new node ID | Not built. A cluster whose directories were all copied would have no voter left |
| A process that learns of a later generation halts for good | Not built. A voter that lost its log has forgotten its generation, so a former voter may know a higher one of the same disk |
| Generations that the other voters save, and a process that is behind starts over | Chosen |

**Fix.** Safety is in the log, and needs no timeout: see [what the peers know](../voter-files.md#what-the-peers-know). A
query's probes carry the generations too, since a process that is shut out does not know what its copy has voted for.
Which process stops is decided apart from that, by `Discovery.checkVacated`. A node on a new address asks its last one
before it opens any file, and the leader asks the recorded one before it accepts a change. Copies of a cluster of one node may all run.

**What remains.** A clone of a whole device looks intact to itself. It is caught as a [rollback](08-rolled-back-voter.md) is, with the same limit.

**Cost.** A start takes one more round trip and two more fsyncs. Each log message has three more numbers, and each
probe of a query two per voter. None of that was timed.

**Test.** `VoterVersionsTest.aVoterAndItsCopyNeverCommitDifferentEntries` failed in 16 of 30 seeds before the fix, and in none
of 1,000 after. All eight cases of `DuplicateNodeTest` failed before. `ProbeAnswersTest` covers the probes.

**Scenarios.** `followup-copied-directory-split-brain` and `leads-cloned-node-two-votes` failed on 0.2.0, and pass with their controls.
