# Bug 63: A delayed request created a refused or dropped name

**Found by** an independent tester of the protocols between nodes (a model).

**How it showed.** A name that had got 409, or had been dropped before 64 others, appeared when the first attempt arrived.

**Cause.** The refusal was temporary, and the list of dropped names is bounded.

**Fix.** The log has the outcome of each request, also a refusal. Before cluster version 5 that refusal is a 504, and the list remains the only protection. See [late-requests.md](../../late-requests.md).

**Cost.** As described there.

**Test.** `LateChangeTest.aLateCopyOfARefusedCreationCreatesNoName` fails with the mechanism switched off.
