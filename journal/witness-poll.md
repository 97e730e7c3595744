# What a restarted voter asks the other nodes

## Problem

Voters A and B commit while C is down. B's device is rolled back, or drops writes that it had confirmed. B and C start while A is
unreachable. Neither [B's files nor C](voter-files.md) show the loss, so they elected a leader, even if other nodes had applied the commits.

The leader's poll of all nodes came too late. By then the leader had committed two entries of its own, which rule out A's log for good.
A replica that was at most that far ahead counted as diverged and stopped. One that was further ahead made the leader refuse
service, but each handover, 10 s apart, appended two more entries, until the log had outgrown the replica.

## Options

| Option | Verdict |
|---|---|
| Each new leader polls all nodes before its first entry | Not built. Every failover would wait for the dead nodes, or else miss a slow one |
| Wait for a majority of every range | Not built. The rolled-back node may be the only common member of two such majorities, and queries are promised with one replica |
| Support no candidate whose log is shorter than an applied position | Not enough: a stale leader's log can be long and different, and it needs no vote to continue |
| Rebuild the entries from the replicas' write-ahead logs | Impossible in general. They hold each record reduced to the node's ranges, without terms, times, users, aborts or voter changes, so the hash chain cannot be continued. `recover` does what can be done, as a new cluster |
| The restarted voter polls all nodes before it takes part in Raft | Chosen. Only a restart can reveal lost writes, so only a restart pays |

## Design

`WitnessPoll` asks every member that its replica, its log or any answer names. Each node reports the last entry that its replica or its log knows to be committed, as a
position and a hash. The voter's own replica is one of them. For each entry that the own log lacks, some voter must answer that it has
that entry, and name its term. That sets the vote floor, and a term that shuts out earlier leaders. Until then the node does not vote, follow, lead or confirm a snapshot.
So nothing is overwritten, and the cluster repairs itself when A returns.

- Silent nodes are waited for during the 2 s that silent voters already got. That time starts when a majority of the voters has been heard, not at the start: a voter that
  has waited alone would otherwise vote the moment a partition heals.
- A diverged node must not block restarts. Its report is dropped if either side finds that their histories have forked, or if a voter has committed that position.
- The leader's check remains for nodes that answer late. It now refuses service whenever no client's change has followed the fork, however long its log has become.

## A diverged node in an election

An independent test returned a diverged node while the other nodes restarted, so that no leader could stop it first. `DivergedNodeTest` has both cases.

| Diverged node | What happened | Cause | Fix |
|---|---|---|---|
| No voter, and ahead in a leadership that the cluster has lost | No voter ever voted again | To the voter, an unknown leadership looks like a later one | The request carries the voter's last entry, so the node that is ahead makes the comparison |
| A voter with a higher term | It was elected, and the two other voters stopped as diverged | Terms do not order forked histories. Its status also raised their vote floors | `ForkFilter` drops the votes and entry IDs of a forked member |

Ignoring all messages of a forked voter was not built: an unverified voter needs an answer from every voter, and a leader needs the higher term to stop the node.

## The remainder cannot be detected

Let R be the nodes that can reach each other, among them a majority of the voters. Suppose that no node of R has, on its disk or in its memory, either the lost commits or a later
[version](voter-files.md#what-the-peers-know) of B. Compare two runs:

1. B's device is saved at time t. A and B commit, and the nodes outside R apply that. B returns to the saved state, and the nodes outside R fall silent.
2. B loses power at t. Nothing more is committed, and the nodes outside R fail for good.

Each node of R has the same state in both runs and receives the same messages, so it acts alike. In run 2 no disk has lost anything and a majority of the voters runs, so
R must serve, after a bounded wait. Then it serves in run 1, without the commits. Each assumption is needed: a node of R with the commits reports them, and one with a later version makes B unverified.

The only way out is to give up service in run 2, so that two nodes of three could not restart without the third. With three nodes every replica is a voter, so
`test_dropped_log_writes` is exactly run 1, and stays an expected failure.

A virtual machine that returns to a snapshot with its memory does not restart, and may not even see a pause. The voters that need it for a majority
[repeat the poll](bugs/0.4.0/024-rollback-with-memory.md) when it returns, so the same remainder applies to it.

## Cost

One request per member at each start of a voter, repeated five times a second to silent ones. While a node that is no voter is down, a restarted or new voter
takes part 2 s later than before. A failover without a restart sends no such request: in the simulation, 20 nodes that lose the leader's zone issue a snapshot within 1 s.

## Tests

`WitnessPollTest` aims the fault at 4, 9 and 20 simulated nodes, and `test_rolled_back_voter` at four processes on loop devices. The random simulation rolls back one voter of a bare majority
while the other holders are suspended. With a planted fault, a poll of the voters alone, 5 of 50 seeds fail; without it, 100 of 100 pass.
On 0.3.0 the four processes count 1 of 2 acknowledged commits.

When all three voters of four nodes were rolled back, `recover` planned to drop the commits, since the fourth node lacks some ranges.

## A split vote that the new messages exposed

They shifted the random numbers of `RaftLogTest`, and one failover took 1.33 s, above its limit of 1.3 s. Two voters sent pre-vote requests at once. The one that should prevail granted the
other's request, and that grant overtook its own request, so both started an election. It now grants none during the tick of its own request. Over 3,000 seeds of a one-way partition, the worst
failover fell from 1,331 to 1,184 ms; the median stayed at 839 ms.
