# A starting node dropped a connection, and `cluster init` gave up

## Symptom

Once in over a hundred starts of a cluster, `cluster init` ended with "Unexpected end of file from server". In a rolling upgrade, a node refused its finalized directory,
and then logged "Failed to register an accepted channel". That stack trace displaced the refusal from the log's tail, which `cluster start` prints.

## Cause

Vert.x binds its socket before it adds a worker, and a connection that is accepted without one is closed. Its shutdown has such an interval too.
A client that connects in a loop hit it in 1 of 400 starts of a listener, and in none of 22 starts of a process. `cluster init` repeated only failed connects and 503.

## Fix

The listener accepts only while all workers exist (`HttpListenerTest`, which passed 400 starts and finds the race only by chance).
`cluster init` also repeats after a lost connection, since a proxy or a restart causes the same. If it then gets 409, it says that its earlier attempt may have created the cluster (`NodeClientTest`).
