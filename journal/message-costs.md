# What a message costs between separate machines

## Problem

At full size a query cost 4.8 ms of CPU time, against 0.16 on one node, and the hosts withheld more CPU time the more requests we sent.
Packets, TCP acknowledgements, TLS records and thread wakeups were all suspected. The question for a small cluster: what does each cost, and which raise the withheld time?

## Method

`benchmarks/network/MessageCosts.java` ran on 12 virtual machines with 8 cores, joined by tunnels that use their cores. A request makes eight hops of 400 bytes, as four
calls to random peers or as a chain. There is no store. 400 requests/s per machine are about the working day's message rate.

## CPU time

Phases of 5 s, three times each. Cores are means per machine; latencies are those of the median machine.

| Phase | Busy cores | Of those, the process | Withheld cores | p50; p99, ms |
|---|---|---|---|---|
| 20 requests/s | 0.12 | 0.02 | 0.17 | 11; 32 |
| 400 | 0.77 | 0.14 | 0.89 | 11; 47 |
| 1,200 | 1.30 | 0.24 | 1.40 | 17; 99 |
| 400, UDP | 0.73 | 0.16 | 0.86 | 12; 72 |
| 400, chain | 0.88 | 0.14 | 0.85 | 14; 55 |
| 400, chain, one connection per pair | 0.77 | 0.14 | 0.70 | 11; 74 |
| 400, chain, UDP | 0.68 | 0.14 | 0.57 | 12; 52 |
| 400, three hand-offs per message | 0.91 | 0.29 | 0.97 | 13; 43 |
| 400, the JDK's TLS | 0.81 | 0.21 | 0.93 | 12; 52 |
| 400, BoringSSL | 0.77 | 0.18 | 1.00 | 15; 75 |
| 400, polling for 0.1 ms; for 5 ms | 0.87; 1.55 | 0.28; 0.99 | 0.87; 0.74 | 12; 58 and 10; 63 |

| One | CPU time on both machines |
|---|---|
| Message | **215 us**, of which the process has 40 and the tunnel and kernel 175. At three times the rate, 125 |
| TCP acknowledgement without data | 60 us. Calls need few; a one-way message needs one, unless both directions share a connection |
| Thread hand-off | 16 us |
| TLS record | 22 us with the JDK, 14 with BoringSSL |

The 25 messages of a query therefore explain its 4.8 ms. **Withheld time is 1.1 times the busy time, whatever causes that.**

## Latency

The latencies above cannot rank the variants: the hosts changed more between phases than the variants differ. That was our first mistake. So six variants then ran
in the same seconds, at 80 requests/s each, for 42 s per cell. Cells are p50; p99 in ms.

| Variant | Other cores idle | All cores busy at idle priority |
|---|---|---|
| Four calls, answered on the receiving thread | 11.2; 46 | 13.2; 35 |
| Three hand-offs per message, 24 in all | 13.3; 52 | 14.0; 36 |
| The same, confined to one core | 11.8; 51 | 13.5; 35 |
| Polling for 0.3 ms | 11.2; 52 | 12.7; 34 |
| UDP | 11.1; 49 | 12.5; 36 |
| A chain through seven other machines | **16.3; 56** | 15.0; 37 |

- A hand-off adds 0.09 ms. A query has fewer than ten.
- A hop costs 1.7 ms if it ends on a random machine, and 1.1 ms if it ends on a typical one. So a chain is slower than calls with as many hops, and a forwarded lookup saves less than half a round.
- Hosts are slow in episodes of 10 to 60 s, in which they withhold 1 to 3.5 of 8 cores. A fifth of the machines were in one at a time, and one of the twelve for most of the run.
- Cores that never sleep had the better p99. Background work at idle priority does no harm to the bare network.

## Decision

Count messages, and choose fast machines. All other costs together are a quarter.

| Option | Gain | Outcome |
|---|---|---|
| Polling | None in latency, for up to a core | Rejected, [again](transport.md#fewer-packets-and-wakeups-under-load) |
| UDP | 5% of the CPU time of calls, none in latency | Rejected: it needs its own retransmission and encryption |
| Encrypting on the sender's thread | One hand-off per call: 4% of its CPU time (estimate) | Not built again |
| BoringSSL between nodes | In one process, three alternating runs: a node's first 2,000 calls cost 196 to 225 us in place of 301 to 367, and a megabyte 1.6 to 1.8 ms in place of 2.4 to 2.5. Warm calls are equal within the noise | **Chosen.** Netty falls back to the JDK on other platforms |

## Snapshot probes

They are 3.1 calls per query at 4,000 queries/s, and 0.25 at the peak, where relays batch them. On 48 machines they delayed 4 to 9% of the queries by over 1 ms, and 0.2 to 0.8% by over 8; the rest is hidden behind the reads.
No way to share them pays at the working day's rate. These are estimates from the costs above, and none was built:

| Option | Messages per query, now 6.2 | Cost |
|---|---|---|
| Wait up to 3 ms for the node's next query | 4.7, since a node gets one per 11 ms | 3 ms later |
| Ask the relay, as at the peak | 4.5 | One more round trip, which a third of the queries would wait for |
| Ask one follower, which batches its probes of two others | 2.5 | The same, and one machine handles 11,000 messages/s |
| A chain through three followers | 4 | Four hops in place of two |
| Ride on progress reports and the log stream | 0 | 15 to 20 ms |

The best of them saves 3 of 384 cores, mostly on dedicated voters that are otherwise idle.

## The packets of a query

The report's 73 packets per query, for about 18 messages, came from TCP's counter for the whole machine. It also counts the tunnel's own segments, and the bytes of background transfers in them. The report now counts on the nodes' interface.

The peak of 43,000 queries/s was the drivers' limit. Their machines had one idle core, and the median storage node 2.7. A query spent 24 ms in its node, of the 56 that its client waited.

Pure acknowledgements were a quarter of all segments on 21 local nodes. Linux acknowledges every second small segment when it is read, whatever `TCP_QUICKACK` says.
On one connection with 60 or 400 messages a second, a quarter of them calls, there were 0.56 and 0.43 acknowledgements per message, and 0.51 and 0.43 with that option off; BBR and Cubic were equal.
Only traffic in the other direction saves more, by our estimate 2.5% of a query's CPU time. In profiles of the peak, reads themselves were 70% of the interactive threads' Java time. So fewer messages are what remains.

On that interface, a query at the peak of 54,000/s took 18 packets.

On three nodes, 0.5.0 and 0.6.0 ran at once under the fixed mix. Per query, the request threads took 277 and 316 µs, the HTTP threads 95 and 95, and the interactive threads 61 and 59. So the loss of 5 to 11% there is in the execution.
