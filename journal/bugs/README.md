# Bugs

One file per bug. Those that are still open, wholly or in part, are in the [known issues](../../docs/known-issues.md).

The bugs found in 0.5.0 have [one row each](0.5.0.md).

## Found in 0.4.0

| # | Bug |
|---|---|
| 1 | [A late reference to staged terms disabled the lexicon](0.4.0/001-delayed-term-reference.md) |
| 2 | [Backup tasks joined slices of different values](0.4.0/002-misaligned-slices.md) |
| 3 | [A dry run committed if the endpoint had a query string](0.4.0/003-endpoint-query-string.md) |
| 4 | [A load committed the term IDs of another cluster](0.4.0/004-load-into-other-cluster.md) |
| 5 | [An archive that ran during a restore could not be restored](0.4.0/005-archive-during-restore.md) |
| 6 | [The SIGTERM of a rolling restart ended the archive](0.4.0/006-sigterm-ends-jobs.md) |
| 7 | [An owner without its mount completed a backup on its local disk](0.4.0/007-job-outside-mount.md) |
| 8 | [A brief remount lost objects of a job that succeeded](0.4.0/008-remount-loses-objects.md) |
| 9 | [The retries of an archive filled its storage](0.4.0/009-archive-retries-fill-storage.md) |
| 10 | [One cut S3 response shortened a restore](0.4.0/010-cut-s3-response.md) |
| 11 | [A revert without effect reported another client's commit](0.4.0/011-revert-foreign-timestamp.md) |
| 12 | [An empty path meant the working directory](0.4.0/012-empty-path.md) |
| 13 | [A replacement retracted the statements of a file that it skipped](0.4.0/013-replacement-skips-file.md) |
| 14 | [A change of roles or bindings was applied twice](0.4.0/014-change-applied-twice.md) |
| 15 | [Roles and names were acknowledged before they were replicated](0.4.0/015-change-without-write-guard.md) |
| 16 | [A delayed request ran a finished restore again](0.4.0/016-delayed-job-start.md) |
| 17 | [A restore to a time before a drop lacked the name](0.4.0/017-restore-loses-dropped-name.md) |
| 18 | [An archive that had lost its last records passed `verify` (open in part)](0.4.0/018-archive-lost-last-records.md) |
| 19 | [A local backup after a rollback made the archive impossible to restore](0.4.0/019-local-backup-blocks-archive.md) |
| 20 | [A job confirmed a manifest that was never synced](0.4.0/020-unsynced-manifest-adopted.md) |
| 21 | [Nodes that `recover` removed served as a second cluster (open in part)](0.4.0/021-removed-nodes-second-cluster.md) |
| 22 | [A second cluster on emptied seeds kept serving after the partition (open in part)](0.4.0/022-init-on-emptied-seeds.md) |
| 23 | [A copy from the time of a single member served alone (open in part)](0.4.0/023-copy-of-only-member.md) |
| 24 | [A voter that was rolled back with its memory lost commits (open in part)](0.4.0/024-rollback-with-memory.md) |
| 25 | [A word search of `STR(?o)` lost IRIs and typed literals](0.4.0/025-word-search-of-str.md) |
| 26 | [Templates beyond the limit cancelled other candidates](0.4.0/026-templates-beyond-limit.md) |
| 27 | [Floating-point sums depended on the thread schedule](0.4.0/027-order-dependent-sums.md) |
| 28 | [A search without a limit left its score unbound](0.4.0/028-unbound-score.md) |
| 29 | [A free-standing `bif:contains` ignored its `GRAPH`](0.4.0/029-contains-ignores-graph.md) |
| 30 | [A hyphen between spaces excluded the next word](0.4.0/030-spaced-hyphen.md) |
| 31 | [`A OR NOT B` was evaluated as `A AND NOT B`](0.4.0/031-or-not.md) |
| 32 | [A restored name had other data than in the source](0.4.0/032-names-of-earlier-snapshots.md) |
| 33 | [A cancelled export wrote into the next one (open in part)](0.4.0/033-cancelled-export-writes-into-next.md) |
| 34 | [A backup that ran across a recovery held half of a commit](0.4.0/034-backup-across-recovery.md) |
| 35 | [Administrative changes got 503 and took effect](0.4.0/035-503-applied.md) |
| 36 | [A start of a job got 409, and the job ran](0.4.0/036-job-start-409.md) |
| 37 | [A keyed retry got a final 400 or 410, and the first attempt then committed](0.4.0/037-refused-key-commits-later.md) |
| 38 | [SHACL misordered dates and times with zones](0.4.0/038-shacl-temporal-comparison.md) |
| 39 | [A class that is a shape through a subclass of `sh:NodeShape` was not enforced](0.4.0/039-shacl-implicit-target-of-subclass.md) |
| 40 | [`sh:pattern` with the flag `q` matched nothing](0.4.0/040-shacl-pattern-q-flag.md) |
| 41 | [An interrupted load exited silently, and committed later](0.4.0/041-interrupted-load.md) |
| 42 | [The web page committed twice, misreported outcomes, and kept a user's text](0.4.0/042-web-page-outcomes.md) |
| 43 | [Two concurrent restores left the union of their backups](0.4.0/043-concurrent-restores-merge.md) |
| 44 | [A restore of a graph was reported as failed, and then committed](0.4.0/044-failed-restore-commits.md) |
| 45 | [During a change of voters, the leader's clock alone set the commit times](0.4.0/045-voter-change-trusts-leader-clock.md) |
| 46 | [While the clock was behind, a read by time included later commits (open in part)](0.4.0/046-clock-behind-includes-later-commits.md) |
| 47 | [A restore to a time lacked the commits since a jump of the clock](0.4.0/047-restore-after-clock-jump.md) |
| 48 | [After a start from copies, a time named another snapshot](0.4.0/048-time-after-start-from-copies.md) |
| 49 | [One read under a wrong clock froze all later commit times](0.4.0/049-frozen-commit-times.md) |
| 50 | [A recovery that rewound kept later bindings and jobs](0.4.0/050-recover-keeps-later-metadata.md) |
| 51 | [After a recovery without a voter, a keyed retry committed twice](0.4.0/051-key-commits-twice-after-recover.md) |
| 52 | [Mixed directories without `removed-terms` gave wrong terms (open in part)](0.4.0/052-mixed-generations-wrong-terms.md) |
| 53 | [A page of another index file passed its checksums](0.4.0/053-page-of-another-file.md) |
| 54 | [Inference connected classes and properties through a literal](0.4.0/054-literal-joins-classes.md) |
| 55 | [Rules were not applied to some inferred statements](0.4.0/055-rules-skip-inferred-statements.md) |
| 56 | [Eager aggregation rounded partial sums](0.4.0/056-rounded-partial-sums.md) |
| 57 | [A duration with over nine fraction digits had no value](0.4.0/057-long-duration-fraction.md) |
| 58 | [An update was ordered before acknowledged commits](0.4.0/058-small-update-reordered.md) |
| 59 | [A conditional update got a final 400 from replaced data](0.4.0/059-stale-condition-gets-400.md) |
| 60 | [`sh:datatype` refused valid URLs, years and durations](0.4.0/060-shacl-datatype-refuses-valid.md) |
| 61 | [A dry run of `LOAD` stored its terms, and miscounted](0.4.0/061-dry-run-load-stores-terms.md) |
| 62 | [A delayed request of a failed restore renumbered all snapshots](0.4.0/062-delayed-timeline.md) |
| 63 | [A delayed request created a refused or dropped name](0.4.0/063-delayed-name.md) |
| 64 | [A duplicate of a refused submission committed](0.4.0/064-duplicated-submission.md) |
| 65 | [Ctrl-C on a pipe into `patch` committed a prefix](0.4.0/065-interrupted-patch.md) |
| 66 | [A cancelled backup became the last backup](0.4.0/066-cancelled-backup-completes.md) |
| 67 | [A 404 of a gateway was taken for a damaged backup](0.4.0/067-gateway-404-as-damage.md) |
| 68 | [A cut-off node answered `/jobs` from old metadata](0.4.0/068-stale-job-list.md) |
| 69 | [`backup --verify` without `--shared` passed a damaged archive](0.4.0/069-local-verify-skips-archive.md) |
| 70 | [A restore changed a cluster that it then refused](0.4.0/070-refused-restore-changes-cluster.md) |
| 71 | [A restore to a point reported the count of its backup](0.4.0/071-restore-reports-count-of-backup.md) |
| 72 | [`snapshot drop` reported 404 for its own change](0.4.0/072-repeated-delete.md) |
| 73 | [With a failing output, commands exited with the wrong status](0.4.0/073-exit-status-after-output-failure.md) |
| 74 | [A quoted `data-dir` started an empty node](0.4.0/074-quoted-setting.md) |
| 75 | [A request that was held open kept revoked grants](0.4.0/075-held-request-keeps-grants.md) |
| 76 | [A removed user committed a body that was sent after the removal](0.4.0/076-removed-user-commits.md) |
| 77 | [Large writes, loads and restores committed after a revocation](0.4.0/077-large-write-commits-after-revocation.md) |
| 78 | [A restore kept the roles of a cancelled one](0.4.0/078-roles-of-cancelled-restore.md) |
| 79 | [A restore to the timestamp of a backup got later grants](0.4.0/079-backup-timestamp-later-roles.md) |
| 80 | [After an outage of the storage, a restore got later grants](0.4.0/080-released-point-later-roles.md) |
| 81 | [An error message revealed whether a hidden graph has a term](0.4.0/081-error-reveals-hidden-terms.md) |
| 82 | [A 409 revealed whether a hidden graph has a term](0.4.0/082-conflict-reveals-hidden-terms.md) |
| 83 | [After a clock step, a withdrawn OIDC key kept working](0.4.0/083-oidc-keys-after-clock-step.md) |
| 84 | [With shapes bound, loads without retractions failed on a cluster older than `retention`](0.4.0/084-shapes-break-loads-after-retention.md) |
| 85 | [One small write to a bound graph exhausted the heap](0.4.0/085-shacl-validation-exhausts-heap.md) |
| 86 | [A deep property hierarchy exhausted the heap](0.4.0/086-property-hierarchy-exhausts-heap.md) |
| 87 | [Three added nodes behind a firewall stopped all writes](0.4.0/087-unreachable-joiners.md) |
| 88 | [Small commits filled all disks, and no node could start again](0.4.0/088-small-commits-fill-disks.md) |
| 89 | [The leader's windows took a small node's request memory for good (open in part)](0.4.0/089-leader-windows-take-request-memory.md) |
| 90 | [A slow validation never committed, and stalled other commits](0.4.0/090-slow-validation-stalls-commits.md) |
| 91 | [Held commits made unrelated writes wait and fail](0.4.0/091-held-commits-block-unrelated-writes.md) |
| 92 | [A repeated path took quadratic time](0.4.0/092-shacl-repeated-path-quadratic.md) |
| 93 | [Bound sibling shapes made every write fail with 500](0.4.0/093-shacl-sibling-shape.md) |
| 94 | [Long seconds gave 500 in a validation](0.4.0/094-shacl-long-seconds.md) |
| 95 | [A deep class hierarchy gave 500 in a validation](0.4.0/095-shacl-deep-hierarchy.md) |
| 96 | [An ill-typed number in shapes gave 500](0.4.0/096-bind-ill-typed-number.md) |
| 97 | [A phrase search ignored its timeout](0.4.0/097-search-ignores-timeout.md) |
| 98 | [A dead loader kept a node's parser threads](0.4.0/098-dead-loader-keeps-threads.md) |
| 99 | [A stalled `copy-dir` on one node hung all loads](0.4.0/099-stalled-copy-directory.md) |
| 100 | [A restore did not continue if its node failed while it minted terms](0.4.0/100-restore-stalls-after-node-failure.md) |
| 101 | [A restore that could not read one object never timed out](0.4.0/101-restore-never-times-out.md) |
| 102 | [A stalled HTTPS upload blocked a backup](0.4.0/102-stalled-tls-upload.md) |
| 103 | [One damaged log entry kept a single node from starting](0.4.0/103-damaged-log-entry.md) |
| 104 | [A damaged lexicon block kept a single node from starting](0.4.0/104-damaged-lexicon-block.md) |
| 105 | [A damaged flush halted a node that could repair it](0.4.0/105-damaged-flush-halts-node.md) |
| 106 | [Without birth times, a `chmod` and one dead node stopped the cluster (open in part)](0.4.0/106-chmod-without-birth-times.md) |
| 107 | [Planning stages failed on a range that the query did not read](0.4.0/107-planning-needs-unread-ranges.md) |
| 108 | [A healthy restore failed if one step was long](0.4.0/108-long-restore-step-times-out.md) |
| 109 | [A large replacement failed every time beside steady edits (open in part)](0.4.0/109-replacement-always-conflicts.md) |
| 110 | [Each replacement left one term per blank node in the lexicon](0.4.0/110-replacement-leaks-labels.md) |
| 111 | [A voter that copies a missed load collected no old versions (open in part)](0.4.0/111-voter-gap-stops-collection.md) |
| 112 | [A restore to a released time committed the backup, and then failed](0.4.0/112-released-time-fails-late.md) |
| 113 | [A source with 1,000 names could not be restored to a point](0.4.0/113-names-exceed-limit-in-restore.md) |
| 114 | [A slow local backup lost its snapshot](0.4.0/114-slow-backup-loses-snapshot.md) |
| 115 | [One wrong clock hid the lag of the archive](0.4.0/115-archive-lag-by-node-clock.md) |
| 116 | [An S3 export accepted a location that was in use](0.4.0/116-s3-export-into-used-location.md) |
| 117 | [A report of a node's previous process released its snapshots](0.4.0/117-stale-report.md) |
| 118 | [A large update could not be cancelled after one conflict](0.4.0/118-cancel-refused-after-conflict.md) |
| 119 | [One 503 for lack of memory discarded a load session](0.4.0/119-overload-fails-load.md) |
| 120 | [SIGTERM aborted results that a node computed for another](0.4.0/120-sigterm-aborts-forwarded-results.md) |
| 121 | [A delegate refused stages because its directory was old](0.4.0/121-delegate-without-holders.md) |
| 122 | [Literals used up the match limit of completion](0.4.0/122-completion-limited-by-literals.md) |
| 123 | [Helper threads outlived an abandoned query](0.4.0/123-helpers-outlive-request.md) |
| 124 | [One unusable key spoiled the whole key set](0.4.0/124-unusable-oidc-key.md) |
| 125 | [`/status` omitted a user's own requests on a busy node](0.4.0/125-status-omits-own-requests.md) |
| 126 | [Conflicts and reports named blank nodes by labels that the store lacks](0.4.0/126-messages-name-wrong-blank-label.md) |
| 127 | [The 409 of a racing `undo` named no commit](0.4.0/127-undo-conflict-names-no-commit.md) |
| 128 | [An upload resolved relative IRIs against a base that the manual did not name](0.4.0/128-upload-base.md) |
| 129 | [A healthy start logged an error that advised `recover`](0.4.0/129-needless-recovery-advice.md) |
| 130 | [`load` refused an export with a literal that the store holds](0.4.0/130-export-term-above-limit.md) |

Found while those were fixed:

- [Two different reports of one load made its replicas diverge](0.4.0/new-altered-report-diverges-replicas.md)
- [A restricted user chose what the audit log said about a load](0.4.0/new-altered-report-falsifies-audit.md)
- [An archive of 0.4.0 needed its plan after the upgrade](0.4.0/new-archive-of-040-needs-its-plan.md)
- [An archive's first backup failed a backup job that it overtook](0.4.0/new-archive-overtakes-backup.md)
- [A backup ended an archive that was writing its first backup](0.4.0/new-backup-ends-starting-archive.md)
- [A backup extended a chain whose older backups were damaged](0.4.0/new-backup-extends-damaged-older-backup.md)
- [A backup stalled on an upgraded dedicated voter](0.4.0/new-backup-on-upgraded-dedicated-voter.md)
- [A backup succeeded although an object that it reuses was deleted while it ran](0.4.0/new-backup-reuses-deleted-object.md)
- [Unrelated clock corrections abandoned all times between them (open in part)](0.4.0/new-boot-corrections-abandon-right-times.md)
- [Cancelling the backup that an archive had started ended the archive](0.4.0/new-cancelled-name-backup-ends-archive.md)
- [A restore could be cancelled while it set the roles](0.4.0/new-cancelled-restore-sets-roles.md)
- [A clock step back into an outage added later commits to its times (open in part)](0.4.0/new-clock-step-into-outage.md)
- [Until an upgrade was finalized, a restart lost the steps of the clock](0.4.0/new-clock-steps-before-finalization.md)
- [A keyed write commits after its retry got 403 (open)](0.4.0/new-commit-after-keyed-403.md)
- [A compaction wrote more than it had reserved](0.4.0/new-compaction-exceeds-reservation.md)
- [Each `MINUS` that searched a computed value doubled the query](0.4.0/new-contains-copies-double.md)
- [The copy for a second search omitted the join with the first, and timed out](0.4.0/new-contains-copy-drops-selective-join.md)
- [A string that the query had excluded removed solutions through a nested `MINUS`](0.4.0/new-contains-extra-candidates-in-minus.md)
- [A string that the query had excluded changed a search in an `OPTIONAL`](0.4.0/new-contains-extra-candidates.md)
- [Inside `EXISTS`, `bif:contains` gave wrong answers in `MINUS`, `SERVICE` and under `LIMIT`](0.4.0/new-contains-in-exists.md)
- [Several forms of `bif:contains` matched nothing](0.4.0/new-contains-misses-matches.md)
- [`bif:contains` refused computed values that 0.4.0 searched (open in part)](0.4.0/new-contains-refuses-computed-values.md)
- [The rewrites of `bif:contains` confused variables of different scopes](0.4.0/new-contains-rewrite-ignores-scopes.md)
- [A sorted `SELECT *` with `LIMIT` refuses a later search](0.4.0/new-contains-sorted-select-all.md)
- [An export succeeded without a file whose copy had an empty response](0.4.0/new-cut-copy-response-loses-export-file.md)
- [Damage to a block that a flush cuts halted the node](0.4.0/new-damaged-flush-output-at-cut.md)
- [One damaged history block halted a node that caught up](0.4.0/new-damaged-history-halts-flush.md)
- [A damaged manifest blocked restores to earlier points and ended the archive](0.4.0/new-damaged-later-manifest.md)
- [The refusal of a repairable log advised `recover`, which lost commits](0.4.0/new-damaged-log-advises-recover.md)
- [`data-dir = ../data` ignored a symbolic link](0.4.0/new-data-dir-symbolic-link.md)
- [The wrong cluster stopped if removed nodes had decommissioned the survivor](0.4.0/new-decommissioned-survivor.md)
- [`load DIRECTORY` loaded `old.nt_`](0.4.0/new-directory-loads-disabled-file.md)
- [Paged aggregates ignored the order of a DISTINCT subquery](0.4.0/new-distinct-subquery-order.md)
- [A recovered copy stopped a healthy cluster](0.4.0/new-drill-stops-cluster.md)
- [A recovery drill suspends the original cluster (open without `--copy`)](0.4.0/new-drill-suspends-cluster.md)
- [Voters without a free byte elect no leader (open in part)](0.4.0/new-election-on-full-disks.md)
- [`load --join ""` was accepted](0.4.0/new-empty-join-name.md)
- [A response that ended within its ETag failed an export](0.4.0/new-export-cut-placeholder-response.md)
- [A valid replacement failed with a SHACL violation after a valid edit](0.4.0/new-false-violation-of-replacement.md)
- [A file that grew after it was read did not fail the load](0.4.0/new-file-changed-after-read.md)
- [Pages over a sorted subquery lose rows if another operator follows it](0.4.0/new-filtered-subquery-pages-lose-rows.md)
- [A loader discarded valid input after a fork of the timeline](0.4.0/new-fork-discards-valid-input.md)
- [The web page's formatter changed a literal after an IRI with `|` and `#`](0.4.0/new-formatter-lenient-iris.md)
- [A full leader resigned without a successor, or appended records without end](0.4.0/new-full-leader-resigns.md)
- [A node whose disk alone was full halted, and could not start again](0.4.0/new-full-minority-disk.md)
- [A keyed write that was refused for a future snapshot could commit later](0.4.0/new-future-snapshot-key.md)
- [The retry of a POST without a graph got 422 on a node of the other release](0.4.0/new-generated-graph-digest.md)
- [A restore of a graph committed wrong terms after damage to its scratch file](0.4.0/new-graph-restore-damaged-terms.md)
- [`restore --graph` refused a later backup of the cluster's source](0.4.0/new-graph-restore-other-term-ids.md)
- [After a restart, a long restore of a graph neither resumed nor could be cancelled](0.4.0/new-graph-restore-stuck-after-restart.md)
- [A long gzip header stopped a node, and a nested gzip outlasted the timeout](0.4.0/new-gzip-without-content.md)
- [A write that waited for a reservation committed after a revocation](0.4.0/new-held-write-after-revocation.md)
- [A change of leader made the times of an idle period impossible to restore](0.4.0/new-idle-time-refused-after-leader-change.md)
- [A subclass link that follows from an inferred type passed on no instances](0.4.0/new-inferred-subclass-gives-no-type.md)
- [With an axiom about rdf:type, selective inferred queries computed all types](0.4.0/new-inferred-types-scan.md)
- [Ctrl-C on a pipe into `update --file /dev/stdin` committed a prefix](0.4.0/new-interrupted-pipe-by-path.md)
- [Paged aggregates ignored a sorted subquery in a join, an OPTIONAL or a GRAPH](0.4.0/new-joined-subquery-order.md)
- [A keyed write got a final 413 although its key committed](0.4.0/new-keyed-413-before-key-lookup.md)
- [A retry got 403 although its first attempt had committed](0.4.0/new-keyed-retry-refused-after-commit.md)
- [A few axioms about `rdf:type` make a plan exceed its memory (open in part)](0.4.0/new-large-type-expansion.md)
- [A large update changed a trial after a query had read it as locked](0.4.0/new-large-update-reordered.md)
- [A change from before the finalization could be executed after it](0.4.0/new-late-change-after-finalization.md)
- [Nodes that joined after the survivor failed stopped the recovered cluster](0.4.0/new-later-members-stop-recovery.md)
- [A `LICENSE` with the GPL 3 refused a replacement](0.4.0/new-license-refuses-replacement.md)
- [A replacement stored the term IDs of an abandoned history](0.4.0/new-load-across-timeline-fork.md)
- [LOAD refused a Content-Type with a trailing semicolon](0.4.0/new-load-empty-parameter.md)
- [Two refusals of a load after a fork named the wrong cause](0.4.0/new-load-refusals-after-fork-name-no-cause.md)
- [LOAD ignored the compression and the charset of a response](0.4.0/new-load-response-encoding.md)
- [The requests of a backup grew with the square of its chain](0.4.0/new-long-chain-quadratic-requests.md)
- [A backup hid the loss of an archive's first manifest](0.4.0/new-lost-first-manifest-of-archive.md)
- [After the loss of a log, a retraction that collided with a replacement committed](0.4.0/new-lost-log-forgets-replacements.md)
- [Verification misses a lost manifest that only a dropped name needed (open)](0.4.0/new-lost-manifest-of-named-snapshot.md)
- [Removed nodes kept serving if the survivor had moved](0.4.0/new-moved-survivor.md)
- [New bugs: Deletions and loads took the space that their merges needed](0.4.0/new-no-space-for-compactions-and-merges.md)
- [Pages lost rows if `ORDER BY` was in a subquery and `LIMIT` outside it](0.4.0/new-outer-limit-pages-lose-rows.md)
- [Two SAMPLEs in a paged query sorted the whole join](0.4.0/new-paged-samples-sort.md)
- [A recovery test expected keyed writes to succeed after every recovery](0.4.0/new-random-recovery-keys.md)
- [Read copies could use terms that a truncation had removed](0.4.0/new-read-copy-of-removed-terms.md)
- [A rebased replacement undid half of a commit](0.4.0/new-rebase-skips-empty-graphs.md)
- [A recovery that rewound applied later grants to earlier data](0.4.0/new-recover-later-grants.md)
- [After `recover`, a pending decommission removed the survivor](0.4.0/new-recover-pending-decommission.md)
- [Axioms that lead from `rdf:type` back to it made small queries exceed their limits](0.4.0/new-recursive-type-axioms.md)
- [The refusal of a single request blamed other requests](0.4.0/new-refusal-blames-other-requests.md)
- [A removed administrator's request with a short body succeeded](0.4.0/new-removed-user-short-body.md)
- [A replacement of over 1,024 graphs held back the writers of all graphs](0.4.0/new-replacement-holds-unrelated-writers.md)
- [A replay could take the terms of another history](0.4.0/new-replay-on-foreign-terms.md)
- [A replayed load wrote its audit line twice](0.4.0/new-replayed-load-logged-twice.md)
- [A restore that 0.4.0 finished lacked the backup's roles](0.4.0/new-restore-finished-by-040-lacks-roles.md)
- [In cluster version 4, a restore job set the roles twice](0.4.0/new-restore-sets-roles-twice.md)
- [A restore to a time within a reverted clock step had the wrong commits (open in part)](0.4.0/new-restore-within-reverted-clock-step.md)
- [A leader that resumed from a pause advised a recovery](0.4.0/new-resumed-leader-advises-recover.md)
- [A rewound survivor ignored a recovered member](0.4.0/new-rewound-survivor-members.md)
- [A file that was rewritten during a load committed as a mixture](0.4.0/new-rewritten-input-file.md)
- [A command aborted its query when its user lost a role](0.4.0/new-role-removal-aborts-running-query.md)
- [After the loss of a log, a rollback to 0.4.0 committed a keyed retry twice](0.4.0/new-rollback-after-lost-log.md)
- [An archive record of 0.4.0 dropped the reverted steps of earlier records](0.4.0/new-rollback-drops-reverted-steps.md)
- [The S3 client, compared with S3's documentation](0.4.0/new-s3-documentation-review.md)
- [The bindings of a `SERVICE` changed its search](0.4.0/new-service-bindings-change-search.md)
- [Shared shapes had exponentially many dependencies](0.4.0/new-shared-shapes-multiply-dependencies.md)
- [A routine SIGTERM logged internal errors](0.4.0/new-sigterm-logs-internal-errors.md)
- [The token search in skipped files missed lists and was quadratic](0.4.0/new-skipped-file-tokens.md)
- [A small disk got no read copies, or never compacted them](0.4.0/new-small-disks-get-no-read-copies.md)
- [A pause and a failover backdated commits under one wrong clock](0.4.0/new-stale-announcement-backdates-commits.md)
- [Stalled reads hung queries on a node that looked healthy](0.4.0/new-stalled-reads.md)
- [A start exited without inodes, and SIGTERM waited for disk space](0.4.0/new-start-and-stop-on-full-disk.md)
- [A leader that missed the notice of lost commits accepted writes](0.4.0/new-successor-missed-notice.md)
- [The successor of an incomplete leader could accept writes](0.4.0/new-successor-of-incomplete-leader.md)
- [A recovered survivor advised emptying its data directory](0.4.0/new-survivor-advised-to-empty-directory.md)
- [A suspended node reported a lost majority](0.4.0/new-suspension-names-no-cause.md)
- [After a rollback of the devices, a time names another snapshot (open)](0.4.0/new-time-after-device-rollback.md)
- [The error for a blocked handler could have a success status](0.4.0/new-timeout-with-success-status.md)
- [A command aborted its request when its token expired](0.4.0/new-token-expiry-aborts-command.md)
- [A translated error message made a full disk end the node](0.4.0/new-translated-disk-errors.md)
- [A typographic quote ended a phrase that an ASCII quote began](0.4.0/new-typographic-quotes.md)
- [A file system without a size counted as full](0.4.0/new-unsized-file-system-counts-as-full.md)
- [Behind a load balancer, a command aborts if its token cannot be verified](0.4.0/new-unverifiable-token-behind-proxy.md)
- [A validation with a high limit got 413 for little data](0.4.0/new-validation-reserves-for-its-limit.md)
- [The verification of a running archive reported a gap](0.4.0/new-verify-of-live-archive-reports-gap.md)
- [Writers outside the disk limit still halted all nodes](0.4.0/new-writers-bypass-disk-limit.md)

## Found in 0.2.0, worst first

| # | Bug |
|---|---|
| 1 | [Replicas that catch up delete the only copies of a range](01-catch-up-deletes-data.md) |
| 2 | [A load exits 0 with statements missing if a node dies during a read of the input](02-load-loses-input.md) |
| 3 | [A backup with more than 262,144 IRI templates cannot be restored](03-restore-many-templates.md) |
| 4 | [An incremental backup after a return to copied directories holds wrong terms](04-backup-of-another-history.md) |
| 5 | [The upgrade from 0.1.0 discards all replicas of a range whose nodes hold no terms](05-upgrade-few-terms.md) |
| 6 | [A new cluster acknowledged commits that only its first node held](06-first-start-single-copy.md) |
| 7 | [Two processes with one node ID split the cluster](07-two-processes-one-id.md) |
| 8 | [A rolled-back voter voted as if intact](08-rolled-back-voter.md) |
| 9 | [An emptied first node founded a second cluster](09-second-cluster.md) |
| 10 | [RDF/XML loads with statements missing or literals changed](10-rdfxml-misread.md) |
| 11 | [A dangling link or an empty `.gz` file is skipped silently](11-skipped-input-files.md) |
| 12 | [A restarted joined loader exits 0 although none of its statements is stored](12-restarted-joined-loader.md) |
| 13 | [Dropping `<urn:x-arq:DefaultGraphNode>` deletes the default graph](13-default-graph-marker.md) |
| 14 | [After a clock jump, a time names the wrong snapshot](14-checkpoint-time.md) |
| 15 | [`recover` said that it kept commits that were lost](15-recover-printed-timestamp.md) |
| 16 | [`recover` combined survivors of different histories](16-recover-stale-log.md) |
| 17 | [A `recover --apply` that failed halfway could not be repeated](17-recover-interrupted.md) |
| 18 | [One start of 0.1.0 made upgraded directories unusable](18-older-release-destroys-directories.md) |
| 18 | [A dry run of `recover` upgraded directories](18-recover-dry-run.md) |
| 19 | [`backup` extends a chain that cannot be restored](19-damaged-chain-extended.md) |
| 20 | [After a power loss, the file of a successful `export` is empty](20-export-not-synced.md) |
| 21 | [One load deletes the reject file of another](21-reject-file-deleted.md) |
| 22 | [A replacement aborted no concurrent retraction of what it kept](22-replacement-skips-conflict.md) |
| 23 | [A node with commits that the cluster lacks rejoins, returns wrong terms, and halts the intact nodes](23-diverged-node-rejoins.md) |
| 24 | [After `recover`, survivors gave one term different IDs, and `check` passed](24-recover-lexicon-ahead.md) |
| 25 | [A partial response looks complete](25-partial-response.md) |
| 26 | [`UUID`, `RAND`, `SAMPLE` and `LIMIT` are evaluated again per joined row](26-pattern-evaluated-again.md) |
| 27 | [A keyed retry that ran past `retention` committed twice](27-slow-retry-commits-twice.md) |
| 28 | [A keyed retry committed twice once `max-log-size` had cut the log](28-key-forgotten-with-log.md) |
| 29 | [An update got 503 and was applied later](29-refused-update-applied.md) |
| 30 | [A load reports "nothing was loaded" although it is committed, and a pause of 8 s fails a load](30-false-load-outcome.md) |
| 31 | [`/health?settled` is 200 while a node lacks commits and loads](31-settled-too-early.md) |
| 32 | [One click on Run commits an update twice](32-page-commits-twice.md) |
| 33 | [`SERVICE` sends a query with another meaning](33-service-text.md) |
| 34 | [Pages sorted on all variables omit and repeat rows](34-paging-equal-values.md) |
| 35 | [The keyed retry of a committed Graph Store write got 410](35-keyed-graph-store-retry.md) |
| 36 | [`/cancel` confirms the cancellation of a `revert` or `restore`, which then commits](36-cancel-ignored.md) |
| 37 | [After a 502, `update` reports a failure and withholds its key](37-update-502.md) |
| 38 | [Invalid IRIs get stored, and `load` refuses the export](38-export-not-loadable.md) |
| 39 | [A `PUT` to an absent graph writes into other graphs](39-put-to-absent-graph.md) |
| 40 | [A `POST /data` with an expired key was merged into the earlier graph](40-post-key-reuses-graph.md) |
| 41 | [A keyed restore commits twice, `ADD` ignores `union-graph`, N-Triples accepts forbidden IRIs](41-write-parameters.md) |
| 42 | [`LOAD` follows a redirect to the wrong document](42-load-redirect.md) |
| 43 | [JSON-LD resolves relative IRIs wrongly](43-jsonld-base-resolution.md) |
| 44 | [RDF/XML output changes `rdf:li`, and is invalid for other names](44-rdfxml-reserved-predicates.md) |
| 45 | [Comparable durations give an error](45-duration-comparison.md) |
| 46 | [`ORDER BY`, `MIN` and `MAX` ignore the late digits of long numbers](46-order-of-long-numbers.md) |
| 47 | [A dateTime with a year beyond 32 bits cannot be cast](47-long-years.md) |
| 48 | [The web page commits twice, rewrites variables and shows cut results as whole](48-page-outcomes.md) |
| 49 | [Connections without a TLS handshake halted a node](49-connections-before-handshake.md) |
| 50 | [Queries on long literals end nodes](50-long-terms-exhaust-heap.md) |
| 51 | [A short query with nested paths ended a node](51-nested-path-plan.md) |
| 52 | [A short query with computed strings ends a node](52-computed-strings-exhaust-heap.md) |
| 53 | [One request within all limits ends a node when it is parsed](53-request-expansion-heap.md) |
| 54 | [An update with two operations ends a node](54-update-keeps-terms-on-heap.md) |
| 55 | [Cached plans and regular expressions filled the heap](55-cached-plans-fill-heap.md) |
| 56 | [A few concurrent SERVICE calls end a node](56-service-heap.md) |
| 57 | [Concurrent DESCRIBE queries end a node](57-describe-heap.md) |
| 58 | [`restore` of large literals ends a node](58-restore-large-terms.md) |
| 59 | [A removed token kept working while the users file had an invalid line](59-invalid-users-file.md) |
| 60 | [A removed token was valid again after a power loss](60-removed-user-returns.md) |
| 61 | [Regular expressions took the process to three times its memory](61-regex-stack-memory.md) |
| 62 | [Spill files filled the data disk](62-spill-fills-disk.md) |
| 63 | [`DISTINCT` without a bindable variable gets 500](63-distinct-without-columns.md) |
| 64 | [A node exits when `statements` or `lexicon` is deleted under it](64-deleted-directory.md) |
| 65 | [A stalled disk on the leader stopped all writes](65-leader-disk-stall.md) |
| 66 | [A stalled disk on one follower hung loads and large updates](66-follower-disk-stall.md) |
| 67 | [A leader that accepted no connections kept leading](67-leader-accepts-no-connections.md) |
| 68 | [A voter with a round trip above 100 ms never caught up](68-slow-link-voter.md) |
| 69 | [A new leader polled for good](69-leader-polls-for-good.md) |
| 70 | [After the log was full, writes stayed refused for up to `retention` / 16](70-full-log-stays-full.md) |
| 71 | [A waiting update ignored `/cancel` and disconnects](71-waiting-update-ignores-cancel.md) |
| 72 | [Commits to an unavailable range made those to healthy ranges fail](72-blocked-commits-fill-window.md) |
| 73 | [A large `DROP` never committed beside uploads to other graphs](73-large-retraction-starved.md) |
| 74 | [One dead node and a `chmod` on another stop the cluster](74-chmod-unverified-voter.md) |
| 75 | [A new node never joined if the first eight entries of its join list were down](75-long-join-list.md) |
| 76 | [String functions outlived the timeout, a disconnect and /cancel](76-string-functions-ignore-timeout.md) |
| 77 | [A chain in `GRAPH ?g` is planned as a cross product](77-graph-variable-estimate.md) |
| 78 | [`load` spins forever after a Turtle file of 16 bytes](78-spare-buffer-hang.md) |
| 79 | [`node decommission` never returns, or fails after it has removed a node](79-decommission-never-ends.md) |
| 80 | [A command waits without limit for a node that is starting](80-command-waits-for-starting-node.md) |
| 81 | [Export, check and the feed fail on adjacent long literals](81-export-of-long-literals.md) |
| 82 | [`recover` refused a complete zone, or the one survivor of three](82-recover-refuses-zone.md) |
| 83 | [A joined load fails after the loss of a zone, a change of nodes, or a node's return](83-joined-load-fails.md) |
| 84 | [A load fails at its end, because a sealed replica gives no segments to another](84-sealed-replica-gives-no-segments.md) |
| 85 | [A joined `--replace-named-graphs` load gets a false conflict](85-joined-replace-false-conflict.md) |
| 86 | [A node collects no old versions while any of its ranges is being copied](86-gap-stops-collection.md) |
| 87 | [Read copies exceeded their limit, filled the disk and blocked a repair](87-read-copies-exceed-limit.md) |
| 88 | [One flapping node stopped all balancing](88-flapping-node-stops-balancing.md) |
| 89 | [A query without `snapshot=` got 410 after a pause](89-paused-query-gets-410.md) |
| 90 | [`recover` as root left files that the node could not open](90-recover-as-root.md) |
| 90 | [A backup on a read-only file system cannot be restored](90-restore-read-only.md) |
| 91 | [`max-request-size` also limits incremental backups](91-backup-manifest-limit.md) |
| 92 | [`changes --follow` prints no timestamp when a signal ends it](92-changes-follow-position.md) |
| 93 | [`cluster stop` exits 0 and stops nothing after its directory is renamed](93-cluster-stop-after-rename.md) |

## Found during the work on 0.3.0

- [A start without one file of a recent load deleted its other files](new-acknowledged-load-deleted-at-start.md)
- [A subquery inside `EXISTS` made an aggregate a syntax error](new-aggregate-after-subquery.md)
- [New bug: after a commit under a clock that was ahead, a time named an older snapshot](new-ambiguous-time.md)
- [Short requests that expand ended a node or ignored their timeout](new-amplified-requests.md)
- [New bug: `BASE <file:a>` resolves against the working directory of the node](new-base-resolution.md)
- [Blank node labels grew until an export could not be loaded](new-blank-node-labels-grow.md)
- [A bulk read waited for a node that had restarted](new-bulk-read-before-restart.md)
- [A restore filled the disks of log voters that held no range](new-bulk-write-fills-log-voters.md)
- [A closed loader went on reporting to its group](new-closed-loader-revived.md)
- [New bug: The combined `SERVICE` call fails, and `SILENT` then drops all remote data](new-combined-service-call.md)
- [Commands garbled arguments, and ignored a failed output](new-command-line-input-and-output.md)
- [Bug: Concurrent `credentials` commands overwrote each other](new-concurrent-remove-user.md)
- [Three contradictions between the documents](new-contradicting-documents.md)
- [New bug: a copy waited for a slow source although a fast one had the data](new-copy-keeps-slow-source.md)
- [New bug: a replica on a narrow link never caught up](new-copy-times-out-on-narrow-link.md)
- [Browsers blocked documented headers from an allowed origin](new-cors-headers.md)
- [New bug: `credentials` cannot remove a user beside invalid UTF-8, and keeps temporary files](new-credentials-file-handling.md)
- [Damage at the start, or in the way of the log, deleted data that no peer had](new-damage-dropped-unconfirmed.md)
- [A load was lost if all replicas started without one of its segments](new-damaged-load-lost.md)
- [A damaged entry in the leader's log failed requests with 500 for good](new-damaged-log-entry.md)
- [One damaged segment discarded the whole seal of an unpublished load](new-damaged-seal-discarded.md)
- [New bug: Arithmetic before 4713 BC gives malformed or shifted dates](new-dates-before-4713-bc.md)
- [`DELETE WHERE` ignored an empty `GRAPH` block](new-delete-where-empty-graph.md)
- [Concurrent dense uploads nearly all got 503](new-dense-uploads-starve.md)
- [A deposed leader called a used idempotency key absent](new-deposed-leader-denies-key.md)
- [A disk that drops confirmed log writes loses acknowledged commits (open)](new-dropped-log-writes.md)
- [New bug: Six days divided by 3 are a nanosecond less than two days](new-duration-division.md)
- [New bug: One local blank node fails `EXISTS { SERVICE ... }`](new-exists-service-local-blank-node.md)
- [New bug: A group with `EXISTS` of a subquery gets no outer rows, and times out](new-exists-subquery-timeout.md)
- [New bug: `EXISTS` substitutes a variable that the outer row leaves unbound](new-exists-unbound-outer-variable.md)
- [After a restart, expired keys filled the index, and keyed writes got 503](new-expired-keys-fill-index.md)
- [New bug: `export --output` replaced a symbolic link, and widened a private file's mode](new-export-replaces-link.md)
- [New bug: With five replicas, a new cluster acknowledged commits on three log voters](new-five-replicas-three-voters.md)
- [New bug: a founder that lost its write-ahead log refused to start, although its peers had the data](new-founder-lost-wal.md)
- [A founder that lost its identity file took itself for the only copy](new-founder-marked-unreplicated.md)
- [A founder that replayed its time alone never caught up](new-founder-replay.md)
- [New bug: `GROUP BY (LCASE(?name) AS ?name)` drops rows](new-group-by-rebinds-variable.md)
- [Concurrent groupings with `GROUP_CONCAT` ended a node](new-group-concat-heap.md)
- [A lagging replica could answer a diverged node](new-history-checked-before-wait.md)
- [New bug: the initial layout gave ranges to a node without free space](new-initial-layout-ignores-disk-space.md)
- [An update that only inserts ignored `snapshot=`](new-insert-ignores-snapshot.md)
- [An IRI with an invalid scheme was resolved as a relative one](new-invalid-scheme-resolved.md)
- [A joined replacement failed after the death of its retracting node](new-joined-replacement-loses-snapshot.md)
- [Bug: Numbers in a JSON-LD JSON literal are changed](new-json-literal-numbers.md)
- [New bug: Valid JSON-LD is refused because a value "belongs to no property"](new-jsonld-alias-false-refusal.md)
- [JSON-LD dropped a value under a term with two meanings](new-jsonld-ambiguous-alias.md)
- [Small JSON-LD uploads ended or blocked a node](new-jsonld-expansion-gaps.md)
- [A small JSON-LD upload of numbers waited for a large one](new-jsonld-numbers-wait-for-permit.md)
- [JSON-LD with many scoped contexts ignored its timeout](new-jsonld-scoped-contexts.md)
- [Valid JSON-LD was refused because of its types](new-jsonld-valid-types-refused.md)
- [New bug: One cast to `xsd:language` ends a node](new-language-cast.md)
- [A long literal ended the leadership on a slow link](new-large-entries-delay-heartbeats.md)
- [One slow voter delayed every snapshot of the leader's own queries](new-late-voter-probed-first.md)
- [Concurrent LOADs and wide DISTINCT sets ended a node](new-load-and-distinct-heap.md)
- [`load` failed on a directory with a file name that is not UTF-8](new-load-file-name-encoding.md)
- [New bug: a load filled the disks of a majority and stopped the cluster](new-load-fills-low-disks.md)
- [New bug: `LOAD ... INTO GRAPH` fills another graph](new-load-into-negotiates-quads.md)
- [New bug: `LOAD` commits a document that Virtuoso marks as partial, and `SERVICE` replaces invalid UTF-8](new-load-partial-virtuoso-result.md)
- [New bug: `load` skipped a file whose path had `..` after a symbolic link](new-load-skips-linked-path.md)
- [New bug: One zone of three could hold a majority of the log voters](new-log-majority-in-one-zone.md)
- [Writes of literals near the term limit ended nodes](new-long-literal-writes.md)
- [Bug: A very long regular expression silently matched nothing](new-long-pattern-matches-nothing.md)
- [The lookup of a load's outcome published the load](new-lookup-publishes-load.md)
- [New bug: one node with little disk space failed every load](new-low-disk-fails-loads.md)
- [A write that waits for new terms ignores its timeout](new-minting-ignores-timeout.md)
- [New bug: `EXISTS` does not substitute into the right operand of `MINUS`](new-minus-in-exists.md)
- [Bug: A node started with a key that did not match its certificate](new-mismatched-node-key.md)
- [Concurrent multipart uploads of JSON-LD ended a node](new-multipart-jsonld-heap.md)
- [New bug: Forty nested `EXISTS` keep a query thread busy without end](new-nested-exists-ignores-timeout.md)
- [New bug: A random function in a nested `GRAPH` takes time in graphs times rows](new-nested-graph-random-quadratic.md)
- [`GET /data?graph=` as N-Quads got 400 beside a `DELETE`](new-nquads-get-two-snapshots.md)
- [New bug: A node with the only copy quarantines its store once another node is a member](new-only-copy-quarantined.md)
- [Concurrent star queries ended a node](new-operator-buffers.md)
- [XML attributes, JSON-LD contexts and language tags ended a node](new-parser-amplification.md)
- [Long queries ignored their timeout while they were parsed](new-parser-ignores-timeout.md)
- [XML literals, XML names and nested IRIs ended a node](new-parser-retention.md)
- [Bug: JSON-LD drops values outside a property, and truncated Turtle is accepted](new-parsers-drop-input.md)
- [New bug: `LOAD` and `SERVICE` take a partial response for the whole](new-partial-remote-response.md)
- [Concurrent `DISTINCT` joins or groupings ended a node](new-partition-arrays.md)
- [Concurrent paths with many alternatives ended a node](new-path-and-union-buffers.md)
- [New bug: A random pattern that depends on outer values is evaluated again per joined row](new-pattern-per-outer-value.md)
- [A key committed twice after an attempt had waited in the socket of a paused node](new-paused-node-commits-key-twice.md)
- [`recover` accepted a survivor with a damaged block](new-recover-damaged-block.md)
- [`recover` forgot idempotency keys and replacements although a log had survived](new-recover-forgets-keys.md)
- [`recover` kept a load whose files the survivor had lost](new-recover-lost-seal.md)
- [After `recover`, survivors on new addresses found no leader](new-recover-moved-survivors.md)
- [A refusal of `recover` hid its cause](new-recover-refusal-hides-cause.md)
- [`recover` emptied the ranges of a survivor that was a learner](new-recover-rewinds-learner.md)
- [A survivor that lacked a file at its first start quarantined its only copy](new-recover-writes-no-marker.md)
- [Concurrent LOADs from an HTTP/1.0 server sometimes failed](new-remote-closed-connection.md)
- [New bug: Each change of the leader restarted the repair delay](new-repair-delay-restarts.md)
- [New bug: repeated batches of the log filled a narrow link](new-repeated-log-batches-fill-link.md)
- [After `recover`, an empty node joined the cluster of a removed node](new-replacement-joins-removed-node.md)
- [New bug: A directory that was restored in place, without its times, stayed verified](new-restore-in-place-without-times.md)
- [New bug: A damaged attribution file kept an intact backup from being restored](new-restore-needs-attribution.md)
- [`restore` of long terms ended a node, or refused a backup of an earlier release](new-restore-smaller-heap.md)
- [New bug: Wrong values from Saxon at the bounds of numbers and durations](new-saxon-values.md)
- [The scrub overwrote the identity of another node](new-scrub-overwrites-other-identity.md)
- [The scrub did not see damage on the device under a cached page](new-scrub-page-cache.md)
- [The scrub did not read the identity or a voter's log](new-scrub-skips-identity.md)
- [New bug: The scrub never verifies the lexicon's manifest](new-scrub-skips-manifest.md)
- [New bug: A remote blank node gets a new label in each call of a `SERVICE`](new-service-blank-node.md)
- [New bug: `NOW()` and nested blank nodes differ between the calls of one `SERVICE`](new-service-differs-between-calls.md)
- [New bug: `SERVICE ?e` runs before the patterns that select its endpoint](new-service-endpoint-order.md)
- [New bug: the planner does not distinguish a `SERVICE` endpoint that is read from one that is bound](new-service-endpoint-scope.md)
- [New bug: The substitution into a `SERVICE` changes `MINUS` and breaks `BIND`](new-service-exists-minus-bind.md)
- [New bug: A filter in `SERVICE` in `EXISTS` does not see the outer row](new-service-in-exists.md)
- [New bug: A `SERVICE` response with lenient JSON ends a node](new-service-lenient-json.md)
- [Concurrent calls of a very long `SERVICE` endpoint ended a node](new-service-long-endpoint.md)
- [New bug: `EXISTS { SERVICE ... }` in an aggregate or `ORDER BY` replaces the `WHERE` clause](new-service-replaces-pattern.md)
- [New bug: A query with `SERVICE` in `EXISTS` runs again without bound](new-service-rerun-never-ends.md)
- [New bug: `EXISTS` does not substitute into a subquery inside `SERVICE`](new-service-subquery-in-exists.md)
- [New bug: rdflib refuses or misreads the text of a `SERVICE`](new-service-text-rdflib.md)
- [New bug: A substituted value or a malformed response of a `SERVICE` ends a node](new-service-unaccounted-heap.md)
- [New bug: A `SERVICE` inside `GRAPH ?g` gives all graphs the same random values](new-service-uuid-per-graph.md)
- [New bug: `/health?settled` is 200 while a whole zone holds no replica](new-settled-without-zone-spread.md)
- [New bug: `SERVICE SILENT` drops the solutions of a healthy endpoint](new-silent-drops-healthy-endpoint.md)
- [New bug: `SERVICE SILENT` in `EXISTS` waits for an unreachable endpoint once per value](new-silent-exists-unreachable.md)
- [New bug: `SERVICE SILENT` times out on an endpoint that drops packets](new-silent-unreachable-endpoint.md)
- [A slow disk on one replica timed out uploads and delayed loads](new-slow-follower-disk.md)
- [A slow disk on the leader stopped all writes](new-slow-leader-disk.md)
- [Small batches made a DISTINCT join exponential](new-small-batches-multiply-duplicates.md)
- [Smaller bugs and remainders of fixes (open)](new-smaller-open-bugs.md)
- [A node that missed two elections cannot read a known snapshot without a leader](new-snapshot-after-elections.md)
- [A recently joined replica that restarts without a leader refuses remote reads](new-snapshot-on-restarted-replica.md)
- [A sole survivor overwrote its identity when one file was missing](new-sole-survivor-identity.md)
- [A stage of a diverged node made intact nodes fail their queries](new-stage-raises-known-snapshot.md)
- [New bug: A leader with a stalled disk resigns although no successor can be elected](new-stall-handover-stops-queries.md)
- [Two wrong answers that the fixes of `EXISTS` caused](new-substitution-regressions.md)
- [New bug: A trailing `VALUES` is ignored for a variable that `SELECT` assigns](new-trailing-values.md)
- [Long queries ignored their timeout while they were translated](new-translation-ignores-timeout.md)
- [New bug: Turtle output with a brace in an IRI cannot be loaded](new-turtle-escaped-brace.md)
- [New bug: `HAVING` and `ORDER BY` see an ungrouped variable as unbound](new-unaggregated-having-order.md)
- [`update` reported a committed write as refused](new-update-503-after-proxy-retry.md)
- [The terms of one update filled the disks of a majority](new-update-terms-fill-low-disks.md)
- [An upgraded node with the only copy accepted missing files](new-upgraded-only-copy.md)
- [A 504 named the remaining time as the timeout](new-upload-timeout-message.md)
- [A load and an upload blocked each other for good](new-upload-waits-for-parsers.md)
- [Concurrent uploads deadlocked on their memory](new-uploads-deadlock-on-memory.md)
- [New bug: A Latin-1 comment in `users` prevents a restart](new-users-comment-blocks-start.md)
- [Bug: After one failed read, a node never read the users file again](new-users-file-not-reread.md)
- [The web page sent an update as a query if a comment followed `PREFIX`](new-web-page-comment-after-prefix.md)
- [New bug: An exchange or a hash join of thousands of columns ends a node](new-wide-exchange-and-probe.md)
- [New bug: A `SERVICE` or `GROUP BY` with 9,000 variables ends a node](new-wide-service-and-grouping.md)
- [Wide sorts and long bases ended a node](new-wide-sorts-and-long-bases.md)

## Found during the work on 0.4.0

- [The web page changed literals, repeated updates and cancelled other users' queries](new-web-page-changes-data.md)
- [A power loss kept terms of entries that it discarded](new-lexicon-ahead-of-log.md)
- [A lagging node kept a revoked grant](new-revocation-not-in-snapshot.md)
- [A joined replacement merged blank nodes and lost statements](new-joined-replacement-merges-blank-nodes.md)
- [A starting node dropped a connection, and `cluster init` gave up](new-connections-dropped-at-start.md)
- [A restore to a time had later commits](new-restore-to-time-used-later-backup.md)
- [A restore to a time had later roles and bindings](new-restore-to-time-had-later-rules.md)
- [A restricted user's pages repeated and omitted rows](new-restricted-pages-repeat-rows.md)
