# Rolling upgrades

## Problem

Each of the first three releases needed a full stop. Reading the code showed five causes: connections required equal
protocol versions; records were encoded by position, so none could gain a component; the tag of a subtype was a hash of
its class name; every node plans a staged query again, so the planner was part of the protocol; and a directory was
converted at its first start.

## Extending a record

Log payloads have no header, are hashed, and are embedded in write-ahead logs and messages. `ClusterMetadata` is nested
in five kinds of file. So a decoder does not know which version wrote its input. The options were compared by
reasoning; only the last was built.

| Option | Result |
|---|---|
| A copy of each type per version, as `FirstVersion` was | A change to `NodeInfo` copies every type that contains it |
| Pass the file's version to the decoder | A payload of an old log segment is copied into new files, so the file's version is wrong for it |
| Field numbers or a length per record, as in Protocol Buffers | Changes every existing encoding, and adds bytes to each record. Old nodes would skip unknown fields silently, also those that change the meaning |
| **Count the added components in the existing presence byte** | A nested record had 0 or 1 there; now it has 1 plus the count. A subtype gets a 3-byte prefix, and the outermost record ends with the input |

Components at their defaults are not written. So all earlier data decodes, it encodes to the same bytes again, and an
unused feature needs no check of the version. Encoding a used component for an earlier version fails, unless it is
declared ignorable: dropping a filter or a condition must not be the default.

## Which version a message has

The first plan was to encode for the highest version that both ends of a connection support. It was dropped because:

- Replicas store delivered messages in their write-ahead log. Two upgraded nodes would put new encodings on disk before
  the finalization.
- Requests are encoded and queued before their connection exists, and relays forward messages.

All messages use the cluster's active version instead. Nodes learn of a finalization at different times, so each frame
has one more byte (42 instead of 41) with the sender's version, and the receiver makes that durable before it decodes the
frame. That blocks a network thread for one small file, once per upgrade. The byte holds only a version that the cluster has
committed. If it held the sender's oldest supported version, an empty node of a much later release would finalize the
upgrade by trying to join.

## Finalization

One log record, checked against the ranges in the metadata, is not enough. A node may just have been rolled back, or may
fsync later entries and crash before it applies the record. The previous release takes an unknown tag for damage, and
replaces its files. So there are three steps:

1. Poll the running processes. A refusal here changes nothing, and keeps the rollback possible.
2. Every member writes the new version to `cluster-version`, after which the previous release refuses its directory.
3. The leader commits `SetClusterVersion`, unless a member has joined meanwhile.

The costs: a member that is down blocks the finalization, and an interruption in step 2 leaves only the way forward.

## Stages

A constant for the planner's version would be forgotten, so nodes count as equal only with the same release and range.
Ranges without a replica on such a node are read remotely. The receiver checks again, since the metadata lags behind a
restart, and the plan's fingerprint remains for unreleased builds.

## Tests with two builds

`tests/rolling-upgrade/run`, against a build with version 5 that changes `LogFetch`, `Attribution` and the statement manifest.
Each node restarts four times, by SIGTERM and SIGKILL in turn. Nodes had 768 MiB, on a machine with a load average
of 60 to 80 on 32 cores, so the runs say nothing about latency.

| Run | Reads | Commits | Violations |
|---|---|---|---|
| 5 nodes, 240 s | 71,830 | 26,426 | 0 |
| 5 nodes, 280 s, with the check for logged errors | 38,298 | 13,997 | 0 |
| 5 nodes, 300 s, all queries in stages | 1,126 | 437 | 0 |
| Control: 3 nodes, 130 s, the manifest changes before the finalization | 26,743 | 9,715 | 0 |

The control was meant to fail, and passed. Each rolled-back node could not decode its manifest, and copied all its data
from its peers, which no client could see; the script searched the logs for the wrong words. It now fails on any logged
error, of which the control has six. A contributor's mistake in a file format would look the same, and no codec prevents it.
