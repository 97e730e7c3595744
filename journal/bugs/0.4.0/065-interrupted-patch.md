# Ctrl-C on a pipe into `patch` committed a prefix

**Found by.** An independent tester of the command line (a model).

**How it showed.** About one in 15 interruptions of `PRODUCER | nunatak patch -` committed the rows read so far, with status 130 and no message.

**Cause.** The signal ends the producer, and the command sent the end of its request before the JVM had begun to shut down.

**Fix.** `PipedInput` waits 0.3 s after the end of a pipe, and fails if a shutdown has begun; `update` and `load` use it too. The end of the request and the [shutdown hook](041-interrupted-load.md) race for one
atomic state, so a signal that is later still gets a true message. Java has no supported way to ask for a pending signal, which would make the wait unnecessary.

**Cost.** 0.3 s for a write from a pipe.

**Test.** `CommandOutcomeTest.aSignalJustAfterTheEndOfAPipeAppliesNothing`.
