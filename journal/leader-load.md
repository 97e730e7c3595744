# The load of the leader and the relays

## Problem

On [201 machines](stand-in-runs.md#201-machines-second-run) commits took 32 ms at 333/s and 50 ms at 2,000/s, and peaked at 5,200/s. That run preceded the [relays that read from followers](commit-stalls.md).

| The leader's host | 2,000 commits/s | The peak |
|---|---|---|
| Cores of the control thread; stolen cores | 0.67; 0.19 | 0.76; 0.77 |
| MB/s to the relays; to the followers | 17; 6 | 38; 14 |
| TCP segments/s, with the tunnel's | 78,000 | 83,000 |
| Two bare rounds, p50 in ms | 7.2 | 17.8 |
| Rounds/s | 126 | 42 |

**The likely cap was the leader's machine, and not its thread.** It sent 17 copies of the log through a user-space tunnel, on a host that withheld CPU time, and no host of any step passed 83,300 segments/s.
Replication then took 52 ms and delivery 112, and the clients were a closed loop. With relays on the followers, 10,000 commits/s are 27 MB/s there.

Two limits come next. Admission and acknowledgement took about 45 us of the leader's thread per commit, so half of it at 10,000/s. And each relay used 0.6 cores and sent 20 MB/s at the peak,
which becomes 55 MB/s with 9 relays at 10,000/s. Most of that is probably the whole log, 670 bytes per commit, for each of the 64 nodes that were filling copies.

## Each change by itself

None has run on real machines. `RelayDeliveryBenchmark` serves 18 filtered and 4 unfiltered members without sockets; its ranges are of alternating runs on a busy machine.

| Change | Setting | Before | After |
|---|---|---|---|
| A relay retains 4,096 decoded records, not 1,024 | That benchmark with batches of 1,000 commits, one run, with the next two rows; CPU per commit | 95 to 108 us | 28 to 33 |
| Members share a batch's predicates, and skip a commit by one test of its ranges; a key first tries the previous key's range | Batches of 60, three runs, with the next row | 17 to 24 us | 16 to 21 |
| A filtered commit has packed quads and no ID | Bytes per commit and filtered member | 69 | 49 |
| | `bench` on the processes of the next row, without copies; MB/s of pushes | 0.40 | 0.26 |
| With relays, submissions have their own connections and thread, which also decodes them | 9 processes with TLS and relays, 500 commits/s, one run on a saturated machine; cores of the busiest control thread | 0.32 | 0.30, and 0.065 on the new thread |
| A member that has been silent for 1 s gets one direct heartbeat per second | Connection attempts/s of the leader with 67 nodes down; measured before, calculated after | 670 | 67 |

The first row was a collapse: after a stall of 50 ms at 10,000 commits/s, a relay decoded and indexed the batch once per member.
The submissions' thread saves no packet, and costs a wake-up in each direction. **It was reverted**; b2d74d86 holds it. On 32 idle cores, with 9 nodes, relays, TLS and round trips of 3 ms,
the peak was 11,100 and 11,400 commits/s without it, and 11,100 and 11,700 with it. The median at 2,000/s rose from 27.5 and 28.3 ms to 29.4 and 29.2. In a third pair the host withheld half the CPU time, and the peaks were 2,400 and 1,900.
**Its gain is within the noise of that run.** The real profile suggests a fifth of the thread. At 800 commits/s the old build kept up and the new one had a backlog, but it shared its cores with tests and a second cluster.

## With a zone down

The real leader measured 23.6 ms of replication and 49 of delivery. `CommitPathBenchmark 201 costly-packets stalls:28 crash-zone`, one seed each:

| 2,000 commits/s | p50; p99 in ms | Replication | Delivery | Packets/s at the leader |
|---|---|---|---|---|
| All zones | 42; 71 | 8.9 | 21.2 | 12,600 |
| One zone down | 63; 111 | 13.2 | 35.7 | 14,800 |
| Relays forward late reports after a sixteenth of a round | 65; 111 | 13.3 | 36.9 | 14,900 |
| Groups of 15 members, not 22 | 66; 105 | 12.6 | 36.8 | 15,100 |
| Almost no snapshot probes, as a bound on relaying them | 58; 102 | 10.7 | 35.2 | 9,000 |

None was kept. We had guessed that the leader was the cause, since every snapshot then needs it. But most of the loss is the longest stall among some 50 storage nodes, of which no majority can omit one.
Replacing the lost voters early was not built: it gains at most the last row and 2 ms, and first copies the retained log through the leader.

## Two of five nodes

Five processes in three zones, `SIGKILL`, and an open loop of up to 100 commits/s of one triple each, so that no blocked commit holds back another. Single runs on a busy machine.

| Killed | Commits refused | Longest gap between acknowledgements |
|---|---|---|
| Two nodes that share no touched range: twice with the leader; without | None | 0.53 and 0.60 s; 0.04 s |
| Other pairs | About 100 | 2.7 to 3.0 s, and once 7.0 at a load average near 100 |

So commits whose majorities survive meet the target of 1 s. In the second row the commits wait for the [urgent repair](elections.md#failover). None was acknowledged before it, so those runs do not show
surviving commits passing blocked ones; only the simulation does.
