# History from the archive

## Problem

In a trial, a truncated file retracted 1.8 million statements. Eleven minutes later, `undo` and `changes` answered 410, and nothing said who had done it, or why.
The archive had every version, but no users, no way to tell a write from a net change, and no index. The target is 2 s for "who changed this subject?" among 100 million archived changes.

## Decisions

Only the chosen options were built.

| Question | Decision | Rejected |
|---|---|---|
| How a message travels | With the request's `Deadline`, like its authorization, and then as a last component of `Submission` and `Attribution`. An empty one keeps the old encodings | A parameter beside each of about 40 `user` parameters |
| Net changes | The replica that exports a round's versions also exports those without effect, as a second segment. The job's hold keeps the round's start readable | Computing them when read, which needs the backup and all earlier records. A bitmap by row, which cannot be read from a seek |
| What the index holds | Postings: (kind, value, record). The changes are read from the records | The changes themselves, which each level would copy, since nodes delete no object. Bloom filters, which cannot be merged |
| When it is written | Each complete block of 16, 256, 4,096… records gets a run, on a thread beside the job. Names follow from the count of records, so there is no state and no listing. A search descends wherever a run is absent or damaged | A list of runs in the checkpoint, which a lost object would invalidate |
| Loads | A record above a million rows matches every subject. It lists the keys of its frames, so a search reads one | Postings for each subject: the job's node would read the whole load |
| Positions | Postings too, so a period needs no binary search of records. A time still does, with the rules of a restore | |
| Counts | By commit and graph in the record, for up to 256 graphs per commit. Beyond that, a filtered list scans the record | Totals only: a restricted user's list would scan every load |
| Where the archive ends and the replicas begin | At the job's held position, if the request reaches before `retention`. Otherwise the storage is not used | The watermark, which moves during the request |
| Conflicts of an undo | Batches of 131,072 changes. For each, the replicas' versions after the archive's end, then the records with one of its subjects, the newest first | Comparing presence now, which would ignore later writes without effect |

## Measurements

`HistoryIndexBenchmark` writes a synthetic archive of 100 million changes. It searches with cold caches and 30 ms per read of the storage, on 4 shared cores.

| Records | Archive, index | Indexing | A subject with 1, 10, 100 and 1,000 commits |
|---|---|---|---|
| 1,023 of 100,000 changes | 714, 94 MB | 28 s | 0.3, 0.3, 0.7, 6 s |
| 49,151 of 2,035 changes | 963, 233 MB | 57 s | 0.3, 0.3, 0.4, 2.3 s |

So the target holds up to a few hundred matching records, each of which costs a read.

With three nodes, the Relation Ontology, WikiPathways and 2 million more triples in an archive on a local disk, `/commits` took 7 to 16 ms by subject, graph or user.
The patch of a commit of 2 million changes took 2.8 s, and its undo 3.9 s. The worst gap was a search by predicate, which scanned every load, so records now list their predicates.

The history checker found that a node which was cut off answered 410 for archived commits, which is fixed. With the search for conflicts in the archive removed, it reported 41 violations.

## What remains

- The history ends with the archive's job, although the objects remain.
- A predicate that a load has still costs a scan of that load, and one node counts a load that is not archived yet.
- The times of archived commits ignore later corrections of the clock.
