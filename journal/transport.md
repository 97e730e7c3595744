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

## Fewer packets and wakeups under load

On 15 two-core machines a query cost 4.7 ms of CPU, ten times a local one, for about seven calls. The
profile was flat: context switches and interrupts 27%, the tunnels a third, and Java code several times
slower than in a hot loop. So four ways to do more per wakeup were built. Variants were switched inside
the running nodes in shuffled slices of 1.5 to 2.5 s for 40 to 60 s, because the speed of one and the same
build changed by a factor of 2 within the hour. Figures are queries/s per node; differences under 5% are
noise.

| Variant | 12 nodes on 8 cores: 32; 400 clients | 15 machines with TLS: 90; 300 clients | Kept |
|---|---|---|---|
| No window | 166; 356 | 205; 317 | |
| `RequestWindow`: two unanswered packets per connection, and later calls share the next | 169; 407 | 217; 320 | Yes |
| A window of one packet, and a fixed replica per gateway | 175; 363 | | No |
| The window, and replicas of the own zone | | 216; 324 | Yes, it saves traffic between zones |
| The same with percentile hedging | | 212; 317 | Yes, see [hedging.md](hedging.md) |
| The same with encryption on the sender's thread | | 217; 310 | No |
| Second series: the window | 178; 324 | 237; 257 | |
| Polling at an eighth of the mean latency, in place of a wakeup per packet | 156; 343 | 229; 265 | No |
| The same, with all writes on the polling thread | 155; 327 | 230; 264 | No |
| The same at a quarter of the latency | 156; 342 | 217; 268 | No |

We had expected polling to halve the context switches and gain a third. It gained a few percent in
overload and lost up to 12% below it. Batching has little to work with: at a p99 of 50 ms a node has about
one call in flight per peer, and fewer as the cluster grows. Commit 64e0ae4 holds the polling
(`PollPacer`) and the encryption (`TlsEncoder`).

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

The envelope of routed reads had a hand-written codec. With two spans and 300 bytes of payload it took
461, 346 and 184 ns per round trip, and the derived one 360, 382 and 453 ns, on a busy machine. That is a
thousandth of a message's cost, so it was deleted.

## One connection for messages in both directions

Raft's appends, the log's batches and the progress reports are one-way messages, and each node sent its own on
the connection that it had opened. Neither connection carried anything back, so TCP acknowledged nearly every
message with a packet of its own. One-way control messages now use the connection of the node with the lower ID,
as long as that node has sent on it within 500 ms. Making each pair of messages a call would have needed a change
in every protocol; delaying acknowledgements with `TCP_QUICKACK` risks stalls at the initial congestion window.

On 11 local nodes with relays at 600 commits/s, segments without data fell from 14.6 to 4.6 per commit, by the
sockets' own counters, in one run each. Segments with data fell from 33.1 to 24.0, through [other changes](relays.md#one-pace-from-the-leader).

The same for forwarded lookups showed no gain, and was not kept. On 24 nodes at 2,400 queries/s, a query had 17.3 segments with data and 5.9 without before, and 14.1 and 5.4 after. That is one overloaded run each,
with other changes between them. We suppose that Linux acknowledges every second small segment at once, and that these messages alternate directions too rarely.
