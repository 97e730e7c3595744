# Incremental backups that no cluster has verified

## Problem

An incremental backup takes most of its terms from earlier backups. Releases 0.1.0 and 0.2.0 did not compare those with the
cluster, so after a return to copied directories an ID could name the term of the discarded history
([bug 04](bugs/04-backup-of-another-history.md)). `restore` of 0.3.0 refused such a chain only if its files contradicted each
other. `test_backup_after_rollback` holds one whose files do not: it restored `discarded/1` for `current/1`.

## Options

| Option | Result |
|---|---|
| Trust an ID if a statement with it, or with a later ID of its shard, is in both backups | Wrong guess, dropped after decoding the fixture. The new history wrote the same statement with another IRI template, which got the discarded template's ID. The quad is identical, so it counts as kept. Reloading a file with a corrected namespace does just that. The rule also refuses the sound control, which keeps no statement |
| Refuse an increment that removes statements but adds no term | Separates the two fixtures and nothing else: it refuses every sound deletion, and accepts a rollback after which more terms were minted |
| Trust the increments of 0.3.0, whose nodes compare digests | 0.3.0 writes the same formats as 0.2.0, and no field names the release |
| A new version of the manifest or stream for "verified" | Works, but 0.3.0 could then not restore a backup of 0.4.0, which is the way back from an upgrade |
| **A separate `N.verification`; refuse an increment without it** | Chosen |

The spoiled fixture's second backup has no term and no segment: only a manifest that omits one segment of the first. A cluster
that was never rolled back, and deleted one statement, writes the same files. So no function of the files both refuses every spoiled
chain and accepts every sound one. The missing fact has to come from the cluster, through one more `backup`, or from the operator,
through `--assume-no-rollback`. A refusal costs one repeated command; wrong terms pass `check` and are never noticed.

The node confirms the comparison in a response header, since the command may be backing up a node of an earlier release. The file
holds the manifest's hash, so one that an interrupted backup left behind vouches for no other. The new option is separate from
`--ignore-rollback`, so that an operator who is mistaken still gets the refusal where the files prove a rollback.

## Cost

A script that restores an incremental backup of an earlier release fails until the next `backup` has run, or it has the option.

## Later

[Backups per range](backup-jobs.md) needed a new manifest version anyway, and every backup in it is verified. So `N.verification` and the header were deleted before any release wrote them.
