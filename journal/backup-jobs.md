# Jobs on shared storage, and the archive

## Problem

With 30 million triples on six nodes, the endpoint spent 10.6 CPU s on a backup, 49 on a restore and 53 on an export; the other nodes 0.9, 13 and 3.8 each.
At 12 billion that is 73 minutes, 3.7 hours and 6.2 hours. A backup without changes took as long as a full one, because the client verified the whole chain.
And losing the cluster lost everything since the last backup.

Of each table below, only the chosen option was built.

## Where a job lives

| Option | Assessment |
|---|---|
| In the client, which calls every node | Dies with the client, and its snapshot 30 s later |
| In the storage, with leases | Needs clocks, and cannot hold a snapshot across a restart or an outage of that storage |
| **In the cluster's metadata** | One record gives the hold on the watermark, the progress on every node, and fencing: the leader accepts only a job's next version |

The metadata holds only the request and a checkpoint. The plan and each finished range are objects in the storage. Objects are created only if absent, so a node
that was wrongly thought dead can go on writing: both attempts adopt the first index, manifest or archive record. A restore stores its load's ID before it publishes, and the next owner or a cancellation aborts that load. A restore of graphs first lacked this, and could commit after its cancellation or twice; its next owner now adopts a published load.
The timeout runs on another thread than the job, since a hard NFS mount blocks for good.

## One format

A manifest lists one index per range and per four shards, and an index lists frames by object, offset and hash. At 12 billion triples the coordinator holds some hundred references, where it held 1.5 million hashes.
The [content-defined segments](backup.md) stay, so an increment writes what changed, but every replica still scans its range. Skipping the scan needs a per-range record of the last change that survives the collection of retractions.
The stored timestamps are no substitute once the base is older than `retention`. These options were assessed from the code, and none was built:

| Skip a range if | Flaw |
|---|---|
| No row is newer than the base | A collected retraction leaves no row, so the backup would keep a retracted statement |
| Its row count also equals the base's | A repair by a full copy keeps the old timestamp of a statement that was retracted before the base and added again after it. With one other retraction, the count fits |
| A digest of its rows equals the base's | Still scans; it saves only the encoding |

At 2,000 scattered commits/s, every range changes between two nightly backups anyway.

A backup into a local directory runs the same tasks on the endpoint, against a store whose reads come from the request and whose writes go to the response. For a restore, the client turns either
generation of files into one stream, so nodes know nothing of the old format. The price is that 0.3.0 cannot restore a new backup.

A named snapshot is stored as a scan of its own, which shares equal segments with the next later one, and is reused by later backups. A restore commits the oldest, and then
retracts and adds the segments that differ; an add wins within a commit. Exact differences would be smaller after scattered changes, but would need a third kind of frame, and a base that changes whenever the oldest name is dropped.

## What the archive holds

| Option | Assessment |
|---|---|
| The log | It only references loads and staged terms, and its replay needs the old range map |
| The change feed as RDF Patch | Text, through one node, with new term IDs |
| **Every 2 s, the SPO versions and shard suffixes since the last round** | Loads need no special case, and each replica exports its own. The job's hold keeps the versions during an outage |

A node returns its frames if they are few, so a round is one object instead of 48. Records are numbered, so a listing shows a gap before anything is restored;
naming them by their first timestamp, the first plan, needed all of them read. Term counts are taken after the snapshot, so a record that precedes a backup can hold terms that the backup lacks. The replay therefore starts at the first record with later versions *or terms*.

The first version chose that by the frames' compressed size. Regular rows take a few bytes, so a load could have ended up in one node's replay buffer; the decoded size now counts.

## Results

One run of `benchmarks/backup.sh`: 20 million triples, six nodes on 11 cores of a busy machine, so the CPU times say more than the durations.

| Command | Seconds | CPU s: endpoint; mean of all nodes |
|---|---|---|
| Load | 22.8 | 32.3; 28.8 |
| Shared backup, 223 MiB | 2.5 | 2.7; 1.9 |
| The same without changes | 1.5 | 0.8; 0.45 |
| Local backup | 4.0 | 7.7; 1.7 |
| The same without changes | 1.9 | 1.4; 0.4 |
| Shared export | 17.3 | 16.1; 12.1 |
| Shared restore | 17.7 | 24.9; 22.1 |

Not reading the chain is what shortens the backup without changes, as the local one shows. But with only the sizes checked, one flipped bit made every later backup succeed and none of them restorable.
So a backup now hashes the frames of the previous one, on all nodes for a shared one; the table is from before that. The export's nodes took 4 to 20 CPU s, since a range is one task and this graph has few.

Two runs of four processes under several hundred commits/s checked the archive:

| Event | Highest lag, s |
|---|---|
| None | 2.3; 2.7 |
| A replacing load of 3 million triples | 3.1; 3.4 |
| The job's node is paused | 4.8; 8.3 |
| Another node is killed | 2.2; 5.5 |

A restore to a timestamp, whose own node was killed, had the source's export both times. After all nodes were killed, the second run's `--to latest` lacked exactly the commits of the last 1.8 s.
The first run could not show that, because its load had replaced the graph in which the clients recorded their commits.

## Using the whole cluster

At 12 billion triples, `check` kept 54 of 384 cores busy: each node scanned on a quarter of its cores, and the endpoint had two reads per node in flight, each of which waited for three replicas.

| Change | Reason, and the alternative |
|---|---|
| A check has two ranges per core in flight, and is paced as background work | The replicas of a range still advance together, which keeps the handling of moves and splits. With enough ranges, a slow node delays only its own |
| Its IDs are grouped by shard once | Each node's request filtered all IDs again. Comparing them with the shards' lengths would need no lookup, but would miss an ID of the wrong kind |
| A check waits for a slow node | Only that node can verify its replicas. The progress names it |
| Once at most an eighth of the nodes is busy, their overdue tasks get a second attempt | Durations alone would repeat all tasks of the lexicon, which are the longest. Those now start first |
| A restore stages its runs through the [loader's shuffle](load-shuffle.md) | Before, each replica merged the runs of all nodes again, in space that 12 billion triples do not have |

One run each with 40 million triples, on six nodes of an overloaded machine. The slow node is stopped for 180 of every 200 ms.

| Seconds; CPU s of all nodes | Before | After | With a slow node |
|---|---|---|---|
| `check`, second run | 13.4; 49 | 5.4; 41 | 22 |
| Shared backup | 3.6; 23 | 3.4; 24 | 5.6, and 5.9 without it at the same load |
| Shared restore | 36.8; 350 | 32.2; 277 | 113, and 41 without it |

At 12 billion triples on 48 machines, one `check` took 40 s. Two thirds of its CPU time verify terms, by a local profile. A restore whose node was killed during the shuffle began its sorting again after 25 s, and had all statements.
`JobFaultTest` finds a shuffle that omits one node's runs.

## Limits

- Above 40 million triples, only [most of one backup](stand-in-runs.md#second-attempt) has run. Nothing has run on NFS or on Amazon S3.
- One node combines small commits during a replay. A day of 2,000 commits/s has not been timed.
- A node that fails during a restore costs the sorting of all nodes for that commit, since its rows were on its own disk.
- A restore mints each shard in order, 4,096 terms at a time, before it sorts a row. At 12 billion triples that is about 2,200 rounds, and a slow replica delays them.
- A restore from a local directory runs on one node.
