# Bug 80: A command waits without limit for a node that is starting

**Found by** an independent tester of clients (a model).

**Symptom.** A query outlived `--stall-timeout` although no node had its request.

**Cause.** Any 503 with `Retry-After` counted as overload, and so as a sign of life.

**Fix.** A refusal for overload has the header `Nunatak-Overloaded`, and only that counts.

**Cost.** None.

**Test.** `NodeClientTest.failsWhenARestartedNodeIsStillStarting` timed out without the fix.

**Scenario.** `clients-cli-waits-for-starting-node` failed on 0.2.0. It passes, with its control.
