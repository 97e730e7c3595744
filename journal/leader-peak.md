# The leader at the peak, and a zone that fails or returns

## Problem

On 48 machines with [tentative delivery](tentative-delivery.md), commits peaked at 9,400/s while 74% of the cores were idle. Replication took 56 ms and delivery 81.

| Cores of the control thread | 2,000 commits/s, working day | The peak |
|---|---|---|
| Leader | 0.57 | **0.94** |
| Relay; its threads that filter | 0.30; 0 | 0.35; 0.57 |
| Follower | 0.15 | 0.17 |

So the leader's thread takes about 100 us per commit, and 20,000/s need under 50. It sent 40 MB/s, four copies of the log to the followers and three to the relays, and received 11.
Our first guess was the tunnel or a congestion window, but bare round trips from that machine stayed at 3 ms.

In a profile of the simulation, which has no sockets, the touched ranges were 23% of admission, the window of changes 17%, the terms' windows and filter 25%, and encoding 13%. Acknowledgement added a fifth.

## Changes for the peak

**The gains are estimates from those shares.** The simulation charges nothing for computing.
Together with all other changes, they raised the peak [on 48 machines](tentative-delivery.md#a-first-comparison-on-separate-machines) from the 11,100 commits/s of 0.5.0 to 16,100.

| Change | Share of the thread |
|---|---|
| Relays pass submissions on over the interactive connection, whose threads decrypt and decode them, and encrypt the answers. The control thread never writes another class's socket | 20% |
| While commits are relayed, only the relay of the leader's zone reads from the leader. The others each read from their zone's follower, so no follower delays two of them | 10% |
| With 256 pending commits, a commit waits for all replica groups, and finds its touched ranges only after 40 ms (since replaced). One position per pass then acknowledges most commits | 12% |
| The leader does not decode the commits and terms that it has appended | 4% |

An [earlier thread for all submissions](leader-load.md#each-change-by-itself) cost 1 ms at 2,000/s and gained nothing on one machine. This one is used only above 3,500 commits/s.

## A zone down

`CommitPathBenchmark 48 costly-packets old-terms:6 stalls:28`, 2,000 commits/s and 4,000 snapshots/s; 2 s each, of one seed. Without a zone, the log needs a follower that stores ranges, and so stalls.

| Mean; p99 in ms | All zones | One zone down | Verdict |
|---|---|---|---|
| A round waits up to 4 intervals for the previous one's commit | 35.6; 64 | 52.3; 110 and 54.2; 99 | Long rounds also made commits go through the relays |
| Up to 1.5 intervals | 35.7; 65 | 47.7; 83 and 47.2; 80 | Kept. 1% more packets, and 10% with a zone down |

A round of 96 entries or more still lets the next wait for 4 intervals, since a round costs the leader about 1 ms.

The following had 12 new terms and no filter; they are changes of the mean.

| Tried | All zones | One zone down |
|---|---|---|
| Rounds never wait for the previous commit | -0.3, for 10% more packets | -10, like the wait of 1.5 intervals |
| Relays forward late reports after a sixteenth of a round | 0 | +4 |
| Two dedicated relays in place of those and a storage node | | +1 |
| No wait for the snapshot delegates, as a bound | 0 | -1 |

While any node was silent, the leader also found the touched ranges of each commit three times. It now does so only if a range lacks its majority.

## Direct commits on 501 nodes

There the rounds alone take most of the leader's time, and the shorter rounds kept more commits from the relays. The same benchmark without stalls:

| p50; p99 in ms | 201 nodes | 501 nodes |
|---|---|---|
| A wait of 4 intervals | | 56.8; 131 |
| A wait of 1.5 intervals | 26.3; 42 | 62.2; 142 |
| And relayed from 16 entries per round | 34.5; 49 | 41.7; 96 |

So that limit applies with more than 18 relays, or about 400 nodes. No size between the two was measured.

## A zone that returns

The leader sent each returning voter its backlog in eight batches of 1 MB at a time, ahead of the rounds. After an outage of 12 s, commits took a mean of 184 to 200 ms for half a second, and that grew with the outage.
While a large cluster commits, a follower that is a tick behind now gets two batches of 96 kB at a time, or of the last tick's bytes if those are more.
The first half seconds then took 46, 45 and 38 ms, against 47 with the zone down. The returning members' fetches, 60 MB/s from the followers, are not limited.

On 48 machines a zone's return still gave commits a p50 of 100 to 330 ms for six seconds. The per-second CPU times and bytes showed two causes; neither fix has been measured there by itself.

| Cause | Change |
|---|---|
| One follower served the backlogs of 14 nodes with 5 cores, and sent 60 MB/s on the connections of its control thread. With a zone down, every round needs that follower | A node that is 8,192 entries behind fetches over the bulk connection, and the voter filters at a low priority |
| The zone's first node became a relay while its code was cold. Its own zone was still suspected, so it took members of the others to even out the groups. The leader changed the relays 12 times | A failed zone's relay is not replaced, and a relay may keep all members of its zone. A slow node returns to the role only well above the limit at which it lost it |

Streams of 3 s instead of 250 ms, which would spare the reopening round trips, gained nothing in the simulation, with or without a zone.

## The profile on 48 machines

At 16,300 commits/s, with 10 billion triples. The shares are of the control thread's Java samples.

| Share | Cause | Change |
|---|---|---|
| 23% | Acknowledgements. Delivery took 50 ms, so every commit passed the wait of 40 ms and then found its ranges after all | A cursor tests a commit's keys until one is in a lagging range. The position of all ranges usually covers the rest. It replaces the two thresholds |
| 8% | Three searches of the reservations per commit | One search |
| 7% more submissions | False conflicts: 32,768 slots are overwritten within a commit's latency. Their validations also made those reservations | 262,144 slots for the masks with a subject |
| 5% | Retractions looked up in several generations of statements | The subject's slot is tested first |
| 4% in the working day | The summary of each round for the leader's own, empty replica | Another thread makes it |

The wait was probably not the only cause. While a range moved, its learner's gap disabled the position of all ranges, and one range moved during that peak. Now only the gaps of voters do. With 21 processes on one machine, acknowledgements fell from 16.5% to 10% of the thread's CPU time, and the cursor from 11% to 2%. A planted fault that also ignored the voters' gaps failed 1 of 48 seeds.

A stall limit in place of the wait of 40 ms was tried first. On one machine, whose starved members stall all the time, it left the share at 19%.

With the changes of the table, but before that of the gaps, the peak was **23,180 commits/s** on 48 machines with 12 billion triples (2a98c031, one run; the target is 20,000).

## Three nodes against 0.5.0

On three nodes, every voter summarizes each batch of the log for its own replica. With a hash set and a sort per record, that took 28 µs per commit in all. One pass per batch, with one sort, replaced it.

Both builds ran at the same time on one busy machine, with 64 clients and 2 million triples. Each row is one run.

| Build | Commits/s, 0.5.0 and new | Milliseconds of CPU time per commit |
|---|---|---|
| Before | 4,831 and 4,400 | 0.94 and 1.03 |
| After | 5,593 and 5,579 | 0.93 and 0.96 |

## What remains

- The four copies for the followers are still encoded, encrypted and written by the control thread. Several network threads for the control class would remove that; a follower that forwards to its zone would halve it.
- Admission is a chain of cache misses in five windows. The fingerprints and the filter could be looked up on the thread that decodes.
- With stalls, delivery waits for the second replica of the slowest of 14 groups, and with a zone down for the slowest of 28 nodes. Promise 1 requires that.
