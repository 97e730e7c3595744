# Bug 22: a replacement aborted no concurrent retraction of what it kept

Found by two independent tests (models), of clients and of the leads. After a `PUT` of more than 50,000 changes, `load --replace`
or `restore --graph`, a retraction with an older base snapshot succeeded. Two overlapping `PUT`s left a mixture of both documents.

## Cause

The replicas drop each pair of a retraction and an add when they seal a replacement ([replacement.md](../replacement.md)).
Validation looks only for versions after its base snapshot, and a kept statement had none.

## Options

| Option | Verdict |
|---|---|
| Write the versions after all, or only in SPO | The disk, the change feed and incremental backups would again hold the whole graph. Telling such versions apart needs a third kind of row |
| Keep the unpublished run of dropped retractions until the watermark | Range moves and repairs would have to copy it |
| One marker row per replaced graph | The feed, backups and `revert` would all have to skip it |
| List replacements in the cluster metadata | Each checkpoint would repeat millions of graph IDs of a `--replace-named-graphs` load |
| Abort every retraction in a replaced graph | It aborts retractions of absent statements, which promise 5 rules out |
| Log the graphs once, and let the leader pass them to the validation | Chosen |

## Fix

`ReplaceGraphs` records precede the `Publish`. Each voter keeps them in `ReplacementIndex` until the watermark passes, and the leader repeats
them if `max-log-size` releases them earlier. `ValidationRequired` lists those after the validated position. A replica then counts a statement as
changed if it is in a replaced graph, is present, and has no version after the snapshot at which the replacement read the graph
(`StoreView.createChangeTest`, which both kinds of validation use).

A first draft compared with that snapshot alone. Compaction may raise old timestamps to the watermark, which would have hidden the conflict, so the
comparison uses the later of the two. That left a false conflict: a statement that another commit added during the replacement
counted as kept once compaction had collected its timestamp. A real node with `retention = 30s` and a `PUT` of 26 s answered 409 that way.

The leader now holds the watermark at the base snapshot of each replacement that follows a snapshot within `retention` or in use, which delays collection by the
duration of one replacement. Keeping the watermark out of every replacement was rejected: overlapping ones would stop it for good. So a base snapshot that has expired, but is still readable, got a false 409
if a second replacement held the watermark within the first. A timestamp between the replacement's base snapshot and the collected one proves neither answer, so the replica now answers 410 for it.
`LargeRetractionTest.anExpiredBaseGetsNoFalseConflictWithOverlappingReplacements` failed before. By the code, a true conflict also gets 410 if the replacement had lost its snapshot
before it was published, because its node died.

Cost: 8 bytes of log and of each voter's heap per replaced graph, for the retention period.

## Tests

`ReplacementConflictTest`, `ReplacementIndexTest`, and `LargeRetractionTest` for the false conflict. Scenarios `clients-large-put-skips-conflict` and `leads-replacement-skips-conflict`.
