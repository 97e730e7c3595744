# The error for a blocked handler could have a success status

**Found by** an independent tester of storage (a model), by reading the fix for [stalled reads](new-stalled-reads.md). No release had it.

**How it showed.** A handler that set its status while the event loop answered for it turned the 504 into a 200.

**Cause.** Vert.x locks each call on a response, but an error takes several.

**Fix.** The event loop holds a monitor from its check until the end of the error, and the handler takes it for each change of the response's head.

**Cost.** A few uncontended locks per request.

**Test.** `HttpDispatcherTest.aHandlerCannotChangeTheStatusOfItsTimeoutResponse` got 200 without the fix.
