# Transport, event loops and fsync

## Problem

Every query needs a snapshot and some remote reads, and every commit crosses the log, so the cost of
one message is on both critical paths.

All figures here are from a shared, busy 32-vCPU virtual machine, so only the large gaps count. The
benchmark sends a 140-byte record between two transports in one JVM over loopback, from virtual
threads, to a handler on an event loop.

## First version: Netty on epoll, writes by the network thread

Senders queued frames and woke the network thread, which wrote all queued frames in one call. With 32
callers a round trip cost 15-18 us of CPU, but with one caller it took 273 us and 232 us of CPU. Encoding
and system calls explain a tenth of that. The rest was seven thread wakeups, which cost 30-40 us each on
this hypervisor. We had expected batching to matter most; at the real rates of a few thousand messages
per second and connection there is nothing to batch.

## Writing on the sender's thread

A sender that finds the socket free writes it itself (commit 28f95b8; its parent holds the epoll
version). Three alternating runs:

| Callers | p50 in us, epoll | p50 in us, direct | CPU in us, epoll | CPU in us, direct |
|---|---|---|---|---|
| 1 | 816, 465, 415 | 319, 348, 254 | 770, 409, 388 | 251, 277, 229 |
| 4 | 955, 558, 498 | 471, 413, 310 | 306, 185, 166 | 193, 161, 141 |
| 32 | 1093, 561, 411 | 569, 490, 425 | 59, 34, 29 | 63, 56, 50 |

It costs more CPU on one saturated connection, because fewer frames share a write, and we accepted that.

It needs NIO. Netty's epoll channel exposes its file descriptor, but a write from another thread races
with a close and could then hit a reused descriptor, perhaps a segment file. NIO has no
`TCP_USER_TIMEOUT`, so a connection now probes a silent peer and closes after 5 s; otherwise
retransmission backoff keeps it dead long after a partition heals.

## Lanes

Control, interactive and bulk messages have separate connections and threads. The control lane's
network thread also runs the loop of the log and the sequencer, which removes one wakeup per received
message. A socket must reach the right thread before Netty owns it, so the opener sends its lane in a
4-byte preamble. Re-registering a live Netty channel was the alternative; we did not try it, because
senders read the channel's loop concurrently. The gain of the lanes alone was not measured.

Timers follow the same rule: adding one wakes a loop only if it is the earliest. Calls have no timer
of their own; one sweep runs at the earliest deadline.

## fsync

`fdatasync` after appending 1,500 bytes took 198-276 us (p50 of four runs), and 117-169 us when the bytes
overwrote zeros, because the file's size and extents do not change. Record files therefore write up to
256 KiB of zeros ahead of small batches.

## Torn tail or corruption

The usual rule, "a valid record after an invalid one is corruption", is wrong with group commit: a disk
may persist the later sectors of an unsynced batch and not the earlier ones. Each frame instead states
how far the file was durable when it was written, so a later frame can prove that a bad one had been
synced. Damage within the last synced batch remains indistinguishable from a torn write, and is handled
like a rolled-back disk.

## Derived codecs

Messages are records, and their codecs are derived by reflection, so that a protocol change needs no
encoder. The first version looped over accessor handles and boxed each component, and took 16% of the
Java time of a 12-node cluster under queries. Composing one method handle per record lets the JIT inline
it. Encoding and decoding a read request with 8 spans and a progress report took 5.6, 5.4 and 4.9 us
before, and 2.1 us in each of three runs after.
