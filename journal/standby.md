# A standby cluster

## Problem

After the loss of a site, the only way back was a full restore. A restored cluster could not catch up, and took writes.
The targets are a lag of 5 s at the p99, catching up at 10 times the commit rate, and a promotion in 15 s.

## Decisions

Only the chosen options were built.

| Question | Decision | Rejected |
|---|---|---|
| What it follows | The archive, with the replay of a restore. Each step is one or more loads with the primary's term IDs | The primary's log, which would tie the sites together and lacks the data of loads |
| Snapshots | `SiteState` in the metadata maps the primary's timestamps to local positions. A step writes the data, then the rules, then its entry, then new names. Reads use only positions with an entry | One local commit for each of the primary's, which cannot catch up in parallel |
| A step that fails | `Source.replay` is saved before its first load. Any later attempt writes the last version of each statement in that window, which gives the same result from any state within it | One load per step, which would need all its changes in memory |
| A name for a snapshot that it never served | It rewinds the statements from the archive, names that position, and replays again. Clients see neither | Reading the backup that the primary takes for it. So a new name of a snapshot before the archive is omitted, with a warning |
| Writes | The leader admits only the user `(standby)`. `SiteGuard` refuses requests earlier, because even a minted term would take an ID of the primary | |
| Fencing | The seal is the archive's next record. Conditional creation decides between it and the primary's record, and between two standbys | A lease, which would stop the primary whenever its storage fails |
| Timestamps after a promotion | A new timeline, as after a restore | Continuing the primary's, whose lost commits would share them |
| Failures | The job of a standby with a snapshot retries everything, since an object can be put back and a node upgraded | |

## Measurements

Each cluster had one node of 2 GB, with SeaweedFS as the storage, all on one busy machine. These are single runs.

| Measure | Result |
|---|---|
| From the acknowledgement of a commit until a query on the standby has it, at 2,000 commits/s for 40 s | Median 1.8 s, p99 3.0 s |
| A load of 2 million triples, which took 10 s | Served 4 s later |
| 120,000 commits of 60 s, from the start of a stopped standby until it serves them | 9.7 s after its start of 7 s, so about 6 times the commit rate, on a cold JVM |
| `standby switchover`, with the start of the command | 3.3 s |

The history checker ran two clusters of three nodes with 20 faults between them and a promotion, and compared 54 exports of the standby with its model, without a violation.
A second run, with 22 faults and an S3 server that failed 2% of the requests, compared 47 more. The checker reported 21 violations with a standby that read at the end of its log instead of at its entry.

## What remains

- Nothing was measured on more than one machine, or with a round trip to the storage. A rolling upgrade needs a second release with a standby.
- The lag of an idle primary reaches 40 s, because it writes empty records only that often.
- Under three restarts of all nodes, S3 faults and a starved CPU, the first restore of one run had not ended after 3 minutes.
- The old site must be emptied to become the standby.
- Idempotency keys and the history do not survive a promotion.
- The deterministic simulation has no standby.
