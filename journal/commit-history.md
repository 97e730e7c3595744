# Times and users of commits

## Problem

A curator who wants to undo a change knows roughly when it happened, but `revert` took only a log
position, and the change feed said neither when nor by whom a commit was made. The answer must not
slow commits, and no guarantee may come to depend on a clock.

## Options

Only the last was built; the figures of the others are estimates.

| Where the time and user are kept | Cost |
|---|---|
| As statements in a system graph | Two more statements per commit, all in the same ranges, which every commit would then touch and wait for |
| In every replica, beside the versions | A new stored structure that copies, repairs and garbage collection must all carry |
| In the log, with a full index in the voters' memory | 5 bytes or more per commit: up to 280 MB for a 4 GiB log of one-triple commits |
| In the log, with a sparse index | At most 11 bytes, a type tag and the user name per entry; one index block per 256 KiB of log |

## Decision

The leader wraps each commit, publication and checkpoint in an `AttributedRecord`. That is one clock
read per commit, and no message or fsync. Filtered deliveries drop the wrapper. It is a new subtype of
`LogPayload`, so logs of release 0.1.0 stay readable.

`TimeIndex` keeps the greatest time of each block. A lookup finds the first block with a later time
and reads it from the log, off the event loop. The change feed reads pages of the log in the same way,
and receives only positions, times and users. The log is now also kept back to the garbage collection
watermark, so that a slow reader of the feed finds the entries of its pinned snapshots.

- **Checkpoints have a time too.** Otherwise an idle cluster whose only retained commit is the bad one
  could not tell "two minutes ago" from a time before a released commit.
- **Times are not forced to increase.** With `max(previous, clock)`, one leader with a clock a year ahead
  would give all later commits that time. Instead, a time names the snapshot before the *first* later
  commit, so it never includes a commit with a later time. `CommitHistoryTest` checks this with leaders
  whose clocks differ by days. [A monotonic clock](commit-times.md) has since replaced this rule.
- **An update's base snapshot stays a number.** It is part of the request digest of an idempotency key,
  and decides aborts.
- **A backup's time and user are in a file of their own**, from response headers. A new frame or manifest
  component would have made backups unreadable for the commands of release 0.1.0.

The price is that history ends where `max-log-size` truncates the log, even if `retention` is longer.

## Cost

3 nodes on 16 AMD EPYC cores with 1 million triples, and the driver on 16 others; three alternating runs of
`bench --streams commits --commit-rate 0 --warmup 20 --duration 10`. The difference is within the noise of about 5%.

| | Commits/s | p99, ms |
|---|---|---|
| Before, bdad6d5 | 18,464, 18,349, 19,871 | 14.4, 14.5, 13.3 |
| After, d20d138 | 18,834, 18,837, 17,493 | 14.2, 14.1, 15.6 |

## What a trial found

On five nodes just upgraded from release 0.1.0, the first commit could not be undone by time: no earlier record
had one, and the first checkpoint comes only after a sixteenth of the retention. A leader whose log has no
time now appends a checkpoint at once.
