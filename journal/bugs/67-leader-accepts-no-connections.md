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

## A node that hears the leader but cannot call it

With relays, a member whose link to the leader alone was broken still heard heartbeats, so its `/health` stayed 200 while its updates waited until their timeout.
The simulation showed the same without relays, on a link that fails in one direction.

`LeaderMonitor` now pings the leader once a second, and four times a second while it gets no answer. After 3 s the node is not ready, and refuses requests to the
leader; a commit that may have been ordered gets 504 after 10 s. The node logs what it waits for. Counting failed requests would not do: a load balancer sends none to a node
that is not ready. The existing pings share a connection with reads, so an overload could have made all nodes unready at once. Sending every request through the relay would keep
the node in service, but needs a forwarding form of each method of the leader, and does nothing for a node without a relay.

Cost: one empty control request per node and second on the leader. Not measured.

## Tests

`ReturnPathTest`, and `UnreachableLeaderTest`, both of whose cases fail without the monitor. Scenario `core-leader-inbound-partition`.
