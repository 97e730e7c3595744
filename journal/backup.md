# Backup, check and change feed

These choices were made from the requirements. No alternative was built or timed.

## Incremental backup

The obvious increment is the versions after the previous backup's snapshot. It fails: retractions are
collected after ten minutes, and backups are a day apart. Copying new segment files fails too, because
compaction rewrites them and each replica's files differ.

So a backup cuts the SPO index after every statement whose hash is a multiple of 8,192, and stores only the
pieces whose SHA-256 the previous backup lacks. Lexicon shards are append-only, so their increment is a
suffix. With 20 million triples on three nodes that share 8 cores, under 2,000 commits/s and 1,000
queries/s, the full backup was 252.7 MiB in 11.0 s. The next one, 78,000 log positions later, was 25.9 MiB
in 2.9 s. The cost is that every backup scans all statements.

Only SPO is stored, and a restore sorts the other orders with the bulk writer. Storing all orders would
skip that sort, but triple the statements' size, and a new subject dirties POS and OSP pieces everywhere.

## Same term IDs without a restore protocol

An ID is a position in a shard, so interning each shard's terms in order into an empty cluster reproduces
it. The restore checks every ID that it gets back, which also detects a cluster that is not new, and makes a
repeated restore safe. The second backup above was restored into five nodes in 33.7 s, and its export had
the checksum of the source's export at that snapshot.

## Check

Resolving all four IDs of every statement would be four random lookups each. But each position is the first
column of one order, where duplicates are adjacent, and the orders are shown to be equal. So only the
distinct first-column IDs are looked up.

## Change feed

The log lacks the rows of bulk loads and is truncated early, so the feed reads versions from the indexes.
They are in key order, and it sorts a window of timestamps in memory. A window that overflows is cut at its
median timestamp while the scan continues; a single commit that overflows is streamed unsorted. The price
is that the feed reaches back only as far as the retention.
