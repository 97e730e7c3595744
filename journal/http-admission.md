# Admission of HTTP requests

## Problem

Admission assumed 256 KiB of heap per request. With `--memory 1g` (600 MiB of heap), 40 to 300 change
feeds, 200 unread exports, 600 unread `SELECT *` results or 9,000 stalled small bodies ended a node.
Idle connections and unfinished headers were neither counted nor timed out, and a client command
waited forever for a node that had lost power.

## Design

One pool, 15% of the heap, from which connections and requests reserve what they hold: measured where
the HTTP layer holds the bytes (unparsed input, bodies, response buffers, buffered changes), and by a
stated factor or constant where a parser or a scan does. A reservation may fill the pool to 100, 90,
80 or 60% by its size and kind, so large holders cannot displace point queries. A handler waits up to
a second for memory, but only one waiter per MiB of pool; all other refusals are immediate. While the
pool refuses, timeouts shrink to 10 s, or a few stalled exports would block all others for 10 minutes.

A small query pays three atomic additions and a few counters; one timer per connection compares the
counters. Server CPU per `ASK` over 32 connections, five alternating runs of 100,000 on a shared
machine: 46.3, 53.6, 47.4, 48.8 and 54.3 us before; 57.9, 48.7, 48.1, 46.4 and 53.0 us after. Any
difference is below that noise.

## What failed

- **Releasing at close.** With 5,000 unfinished URLs of 250 KB the first version exhausted the direct
  buffers, and the event loop then slept in `Bits.reserveMemory` for good, with 25 MiB of heap in use.
  Netty frees a decoder's buffer in a task that runs after the whole batch of ready sockets, so each
  refused connection handed its reservation to the next while it still held the bytes. A refusal now
  removes the decoder, and unfinished input accumulates on the heap. The two were not tried apart.
- **Reserving as bytes arrive.** Large bodies each took a part of what they needed, and all failed: 0 of
  5,000 updates of 3 MB committed. With a `Content-Length` the whole amount is now reserved first
  (1 of 5,000; 3 of 200). Compressed and chunked bodies still reserve as they go, and can all be
  refused in a flood. Change feeds failed in the same way (0 of 200); they now keep a small buffer and
  scan more often (6 of 5,000).
- **`request.pause()`** lets Vert.x queue about 24 more chunks of 64 KiB, by its source. Turning off the
  channel's reads overshoots by one.
- **A limit in characters.** A query of 4 MB with two million tokens took the heap to 592 MiB. Tokens are
  now limited by the heap; 4 MB of IRIs still runs.
- **Wrong guesses.** An idle connection takes 3.9 KB, not 8. And connections that closed under 2,000
  pipelined requests were not the new code's doing: the first release closes them too, between 100 and 200.

## Result

`benchmarks/overload.py`: 27 scenarios of 5,000 connections, one after the other, against one node with
`--memory 1g --cores 4` and a million statements, over plain HTTP. The node survived all without a full
collection, and afterwards held only the reservation of the request that asked. The median 503 came
after 0.5 to 1.8 s and the slowest after 5.3 s, times that include the single-threaded client's own
backlog. Of point queries sent meanwhile, 2532 were answered and 11 got 503, 9 of them in the flood of
`/metrics`. TLS was not flooded; its 48 KiB per connection is an estimate.

A later run at a load average of 55 on 32 cores had medians of 0.4 to 1.9 s. The slowest 503 of 26 scenarios came
after 3.2 s, but that of compressed updates after 6.5 s. The one second of waiting applied to each reservation, and a
body that is being inflated makes many. It now applies to the whole request. In alternating runs the slowest refusal
of that scenario fell from 7.4, 6.3 and 6.4 s to 1.4 s each time.

## Timeouts

44 requests to most routes, with `timeout=1`, went to one of three nodes while one or both others were paused. A small update took 7.4 s, because its term lookup had only its own timeout.
`/upgrade`, `/status` and `/health?settled` took 3 to 4.5 s. `/backup`, `/check` and `/roles` had been found by reading. With one paused node, all now end within 1.5 s. A change of a job still waits up to 30 s for the leader.

Saturated cores are another matter. In `benchmarks/request_mixes.py`, the worst request of most kinds exceeded its timeout by 1 to 4 s, and a patch on a cold node once by 8 s. The cause was not isolated.

## Clients

A read timeout cannot tell a dead node from a query that rightly sends nothing for an hour.
`HttpURLConnection` gives no access to TCP keepalive, which would also miss a paused process; a probe
of `/health` would miss a node that has restarted; interim responses cannot be sent inside a body. So
a command names its request, and during silence asks `/running` whether any node still serves it. An
export from a paused node failed after 9 s with `--stall-timeout 6s`, and a query that was silent for
8 s outlived `--stall-timeout 3s`.
