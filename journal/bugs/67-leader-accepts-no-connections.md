# Bug 67: a leader that accepted no connections kept leading

Found by an independent tester of the core (a model), with a packet filter on the leader's internal port. No other node served anything.

## Cause

One-way control messages return over the connection that the node with the lower ID opened ([transport.md](../transport.md)). Acknowledgements of the log
and progress reports therefore reached the leader, while every call to it failed.

## Fix

A node uses that return path only while its own connections to the peer work. Once one has failed, and until another is established, its messages take its own
connection and are lost, so the leader loses its majority. Reporting failed calls to the leader, so that it hands over, would have needed a second detector
of failures, and a rule that keeps that node from being elected again.

A connection fails after 5 s without an answer, so this failover takes longer than the 1.5 s after a crash.

Not covered: with relays, a member whose link to the leader alone is broken still hears heartbeats, so its `/health` stays 200 while its updates wait.

## Tests

`ReturnPathTest`. Scenario `core-leader-inbound-partition`.
