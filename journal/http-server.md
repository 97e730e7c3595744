# HTTP server

## Problem

A node serves tens of thousands of short queries a second over hundreds of connections. The same
server must stream results of any size with backpressure, notice a disconnect while a query has
written nothing, and never let a failed response look complete.

## Options

Jetty 12 and Vert.x 5 were within 15% of each other on trivial requests (95,000 and 110,000 a second
per core in the prototype), so speed did not decide, and only Vert.x was built. It keeps reading a
connection while a request is in progress, so a disconnect cancels the query without further work,
and it shares Netty with the node-to-node transport.

Handlers run on one virtual thread each, so that the query engine can block. The event loop
authorizes the request and receives a body of up to 64 KiB before it starts that thread, which saves
one wake-up. The first 256 KiB of a response are buffered: a typical result is then a single write
with a length, and an early failure still gets its status code.

## Cost of the layer alone

A handler that decodes a 700-byte form and returns 4,000 bytes; `wrk` on a shared 32-vCPU AMD EPYC
guest, server on 8 of them with 2 event loops, single runs of 3 s.

| Connections | Requests/s | p50 | CPU per request |
|---|---|---|---|
| 1 | 4,700 | 0.20 ms | 187 us |
| 32 | 82,800 | 0.33 ms | 46 us |
| 400 | 51,700 | 4.3 ms | 62 us |

With one connection nearly all of the cost is waking idle cores: event loop, carrier, event loop.
Two ways to remove a wake-up were considered and not built. Running virtual threads on the event
loop needs JDK internals and would put every connection of a loop behind one slow query. Writing
the socket from the request's thread would bypass Vert.x's response state and TLS handler.

## Details that were not obvious

- Closing the connection marks a chunked response as incomplete, but marks an HTTP/1.0 response as
  complete. For those clients the node sends a reset.
- `close()` of the response stream does nothing. Otherwise a try-with-resources block around a
  failing writer would end the response normally.
- `URLDecoder` replaces malformed UTF-8, which would store a different term than the client meant.
  Parameters are decoded strictly.
- A limit per body is not a memory bound: 4,096 requests of 64 MiB each are not. Large bodies also
  reserve from one pool; see [admission](http-admission.md).
- Relative IRIs resolve against a fixed base. With the request URL as the base, the same update
  would store different terms through different nodes.
- Idempotency keys are qualified by the user. Otherwise one user's key `1` would silently swallow
  another's update.

## Start-up of client commands

`status` took 0.70 s and `query` 0.39 s (5 runs each, same busy machine). An AOT cache trained on
`status` gave 0.50 s and 0.38 s for 5 s more per build and 26 MB; a dynamic class archive gave 0.50 s
and 0.33 s. Neither was kept.
