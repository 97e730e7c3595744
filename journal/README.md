# Journal

One file per design decision: the problem, every option that was tried with its figures, and the choice.
An entry describes the code as it was at the time; [docs/](../README.md#documentation) describes the present.

## Storage

- [Term IDs](term-ids.md)
- [The cutoff of IRI templates](template-cutoff.md)
- [The lexicon](lexicon.md)
- [Storage format and compaction](storage-format.md)
- [Seeks and scans](storage-seeks.md)
- [A fourth statement order (PSO)](pso-order.md)
- [Verifying every read](checksums.md)
- [More data than memory](page-cache.md)
- [Repairing a replica's files](replica-repair.md)

## Log and commits

- [The Raft implementation](raft-library.md)
- [When a voter may trust its files](voter-files.md)
- [What a restarted voter asks the other nodes](witness-poll.md)
- [Which of two clusters stops when they meet](second-clusters.md)
- [Recognizing a diverged node however long it was away](lineage.md)
- [One state machine for trust in a node's files](node-lifecycle.md)
- [Commit protocol](commit-protocol.md)
- [Serializable updates](serializable-updates.md)
- [Updates of one key](update-chains.md)
- [Net changes, undo of one commit, and patches as input](net-changes.md)
- [Counts, dry runs and several large operations](update-counts.md)
- [A key commits at most once](idempotency-keys.md)
- [Late, lost and repeated requests](late-requests.md)
- [One trip through the log per commit](one-trip-commits.md)
- [Commit throughput and tail latency](commit-throughput.md)
- [Times and users of commits](commit-history.md)
- [History from the archive](archived-history.md)
- [A standby cluster](standby.md)
- [A clock for commit times](commit-times.md)
- [The cost of filtering the log for many nodes](log-delivery.md)
- [Relays](relays.md)
- [Slow machines on the path of a commit](commit-tails.md)
- [Elections without a fault, and a control plane that rests](elections.md)
- [Dedicated voters](dedicated-voters.md)
- [Dedicated relays](dedicated-relays.md)
- [The hops of a commit](commit-hops.md)
- [Delivering each round while the log replicates it](tentative-delivery.md)
- [A filter of all terms on the leader](term-filter.md)
- [One state machine for a commit](commit-machine.md)
- [Commits beside a load](commits-beside-loads.md)
- [The leader at the peak, and a zone that fails or returns](leader-peak.md)
- [Commits on machines that stall](commit-stalls.md)
- [The load of the leader and the relays](leader-load.md)
- [Hot subjects on 12 nodes](hot-subjects.md)
- [Admission of commits](commit-admission.md)
- [Snapshots in a large cluster](snapshots.md)
- [Snapshots from a majority of the followers](snapshot-quorums.md)
- [Named snapshots](named-snapshots.md)

## Cluster

- [Membership](membership.md), [cluster creation](cluster-init.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Recovery without a majority](forced-recovery.md)
- [Balancing](balancing.md)
- [Repair speed](repair-speed.md)
- [Thirty nights, and a nearly full disk](growth.md)
- [Hedging reads](hedging.md)
- [Transport, event loops and fsync](transport.md)
- [What a message costs between separate machines](message-costs.md)
- [Keeping short requests out of the queues of bulk work](bulk-window.md)
- [Peer health, retries and failover latency](peer-health.md)

## Queries

- [Request parsing](request-parsing.md)
- [The cost of a new query shape](new-shapes.md)
- [Plans for the typical run](guessed-plans.md)
- [Query planning: sampled joins, and plans cached by magnitude](query-planning.md)
- [Query execution: pipelines, scoping and join methods](query-execution.md)
- [Protecting short queries from long ones](query-scheduling.md)
- [Expression evaluation](expression-evaluation.md)
- [Functions, casts and regular expressions by XPath](xpath-functions.md)
- [Computed terms: numbers in IDs, other terms in a table that spills](computed-terms.md)
- [The text index](text-index.md)
- [Ranked search](ranked-search.md)
- [The word index](word-index.md)
- [Building the text index](text-index-build.md)
- [Finding and removing cliffs in analytic queries](analytic-cliffs.md)
- [Queries that scanned for a few rows](selective-rewrites.md)
- [Counting runs and matches instead of producing their rows](weighted-rows.md)
- [Replanning a path search that exceeds its estimate](path-replanning.md)
- [Joins over data on other nodes](remote-reads.md)
- [Terms travel with rows](row-terms.md)
- [Fewer rounds without copies: forwarded lookups, planning and adjacency](forwarded-lookups.md)
- [Read copies](read-copies.md)
- [Joins and aggregates across nodes](distributed-joins.md)
- [Where the stages of a query run](stage-placement.md)
- [Stages that wait for a silent node](stalled-stages.md)
- [Terms of large queries in a large cluster](remote-terms.md)
- [Stages that adapt to the cluster and to their rows](adaptive-stages.md)
- [The traffic between stages](exchange-traffic.md)
- [Stages in pieces](stage-pieces.md)
- [The costs of large joins](large-join-costs.md)
- [Stripes of subjects](subject-stripes.md)
- [Cyclic joins on a cluster](cyclic-joins.md)
- [The encoding of exchanged rows](exchange-encoding.md)
- [Reads when a node holds an eighth of the graph](small-budgets.md)
- [Copies of columns, and forwarded queries](column-copies.md)
- [Filling copies of columns, and keeping them beside loads](filling-columns.md)
- [Forwarded queries: snapshots, holders and rare shapes](forwarded-queries.md)
- [One table of costs](cost-model.md)
- [The fixed cost of a query](speculative-queries.md)
- [The fetch tree: lookups that travel ahead of the plan](fetch-tree.md)
- [The rounds and calls of a short query, by cause, and their limits](read-rounds.md)
- [One read path: the deletion of profiles](one-read-path.md)
- [Validating a query by its keys, so that its snapshot costs no round](validation-by-key.md)
- [The CPU time of a short query](query-cpu-time.md)
- [102 queries of analysts](analyst-queries.md)
- [Keeping the cores of a large query busy](query-threads.md)
- [A spool for searches of computed strings](search-spool.md)

## Loads and backups

- [Bulk loads](bulk-load.md)
- [Merging a load once](load-shuffle.md)
- [Where a load's CPU time and bytes go](load-costs.md)
- [Loads from shared storage](load-jobs.md)
- [The pace of a load, and its spread over the nodes](load-pacing.md)
- [Loading 12 billion triples in steps](stepped-loads.md)
- [One load state machine, and progress while nodes fail](load-failures.md)
- [One Turtle file on many cores](turtle-splitting.md)
- [Parsers that drop or rewrite nothing](strict-parsing.md)
- [Replacing a graph by its difference, and undo](replacement.md)
- [Backup, check and change feed](backup.md)
- [Checking a load before it is published](held-loads.md)
- [Jobs on shared storage, and the archive](backup-jobs.md)
- [Incremental backups that no cluster has verified](backup-verification.md)
- [Timestamps after a restore or a recovery](timelines.md)

## Server process

- [HTTP server](http-server.md)
- [Admission of HTTP requests](http-admission.md)
- [JVM options of a node](jvm-options.md)
- [One owner of overload control](overload-control.md)
- [One scheduler for background work](background-scheduler.md)
- [One tree of memory accounts](memory-accounts.md)
- [Fair shares](fair-shares.md)
- [Permissions per graph](graph-permissions.md)
- [Responses that do not reveal hidden terms](term-order.md)
- [Completion, the resource view and the dashboard](web-page.md)
- [SHACL at commit](shacl.md)
- [Inference at query time](inference.md)
- [Thread scheduling](thread-scheduling.md)
- [Thread hand-offs on the commit and snapshot paths](thread-hand-offs.md)
- [Warm-up](warm-up.md)

## Testing and source tree

- [The whole-cluster simulation](simulation.md)
- [Do the regression tests detect their bugs?](regression-tests.md)
- [Are the tests as strict as they claim?](test-strictness.md)
- [The time of the test suite](test-time.md)
- [Checking histories from outside](history-checker.md)
- [Checking answers while the graph changes](checked-workload.md)
- [The layout of the source tree](source-layout.md)

## Measurements

- [Baseline](baseline.md)
- [Scaling to 201 machines](scale.md)
- [Runs of the stand-in on separate machines](stand-in-runs.md)
- [Measurements up to release 0.1.0](earlier-measurements.md)
- [Measurements during the work on 0.2.0](version-comparisons.md)
- [Where the time goes](where-time-goes.md)
- [The main job at full size](full-size.md)
- [Runs of the working day toward 0.6.0](working-day-runs.md)
- [A repeatable full-size run](full-size-harness.md)
- [What the fixes cost](cost-of-fixes.md)
- [Checks of release 0.5.0](release-checks.md)
- [Checks of the promises after the redesigns of 0.6.0](promise-checks.md)
- [Checked joins, commits and loads on 48 nodes](checked-48-nodes.md)
- [Compact blocks](compact-blocks.md)
- [Terms stored with the rows](stored-terms.md)
- [One measure of a node's speed](node-speed.md)

## Bugs

[One file per bug](bugs/README.md), with its finder, cause, fix and test. [Suspected bugs](leads.md) are listed apart.
