# Bug 49: Connections without a TLS handshake halted a node

**Found by** an independent tester of limits (a model).

**How it showed.** A node with HTTPS and a limit of 2,048 open files got 3,000 connections that sent nothing. It could not
create its next segment file, and exited with 70.

**Cause.** Connections were counted in Vert.x's `connectionHandler`, which runs after the handshake. The internal port bounded
only the threads that read a preamble, and shared them with outgoing connections.

**Fix.** `FileDescriptorBudget` divides the limit of open files. `ConnectionAdmission`, a handler on the listening socket, reserves
the descriptor and the memory of a connection when it is accepted; `AcceptorTransport` installs it. On the internal port,
`AcceptedSockets` bounds all accepted sockets, and those without a finished handshake. A plain limit on the latter would let
clients without a certificate lock peers out, so a new socket displaces the oldest once that is a second old.

**Wrong attempt.** The displacement first called `shutdownInput`, which should have made either owner of the socket close it.
The test showed that Netty does not close a channel whose input was shut down locally.

**Cost.** A connection past the limit gets 503 only while few others wait for theirs, and is otherwise closed. A node accepts at
most a quarter of its limit of open files from peers. Clients that fill the HTTP limit still keep other clients out, and their
reserved memory can displace large uploads: in the scenario, 31 of 33 got 503.

**Tests.** `AdmissionTest.limitsConnectionsThatHaveNotFinishedTheirHandshake` and
`NettyTransportTest.closesUnfinishedHandshakesToAdmitAPeer` failed before the fix.

**Scenario.** `guards-tls-open-files` failed on 0.2.0, and passes with its control.
