# Loads from shared storage

## Problem

Every load needed client processes that stayed alive and read all its bytes. Twelve billion triples are 1.7 TB of text, so they took 20 loaders on further machines.

## Options

| Design | Verdict |
|---|---|
| Tasks parse files into one writer per node, and the job's owner runs [the shuffle](load-shuffle.md) | Not built. No text would cross the network, and nodes would take files as they become free. But it needs a second implementation of the coverage checks, of the refusals of a replacement, and of its blank nodes, and one large file would stay on one node |
| Each node runs the ordinary loader on a share of the files, joined as one group | Chosen |

The loader reaches the sessions through the internal transport, and sends parts to several nodes as it does from outside. So a slow node delays only the reading of its files.
The price is that the text crosses the network once, and that the loss of a reading node repeats the whole job. Terms of the first attempt are reused.

## At most once

Loading a file twice duplicates its blank nodes, and repeating a replacement undoes later edits. A group publishes only after shard 0 has reported its staged data.
The job's owner runs that shard, and first saves the load's ID in the job's record, which fails after a cancellation or a takeover. The next attempt aborts that load or adopts its commit, as a restore of graphs does.

A shard that fails because another did returns normally. Otherwise its `CANCELLED` could arrive first, and the job would repeat a syntax error forever.

Objects are read in ranges, so a file that is overwritten with one of the same size could mix two versions. Each loader compares the modification time or the ETag with the listing, before it reads and before it commits.

## What remains

| Step | How |
|---|---|
| Clients that only send bytes | A client's loader still holds sealed term IDs: samples, graph IDs and the quads with blank nodes. Samples could go at once, since the shuffle already asks the sources for theirs. The others need sessions that keep them and pass them to the retracting session. `LoadCipher` and `LoadEnvelopes` can go when no loader of 0.5.0 is supported |
| A job that survives a reading node | Let the group accept a new process for a shard whose sessions were never shared |
| Dry runs and held loads | The group has the receipts before it seals. A held load stores them in a job's checkpoint, keeps the load alive, and reads the sealed rows through `QuadPages.Staged` |
