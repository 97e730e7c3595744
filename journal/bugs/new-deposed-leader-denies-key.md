# A deposed leader called a used idempotency key absent

**Found by** an independent tester (a model) of [the same mistake in loads](new-lookup-publishes-load.md).

**How it showed.** A keyed `MOVE`, `CREATE` or `LOAD` committed under a new leader. Its retry reached the old one, which had been paused and was still cut off, and got a final 400 instead of the first outcome.

**Cause.** Such a retry fails before its commit, and then asks for the key's outcome. The old leader answered from its own log, and the gateway ignored the position of that answer.

**Fix.** After an absence, the gateway takes a new snapshot and asks again, until the answer extends to it. That also covers the lookups of Graph Store writes. A node that cannot do so answers 503.

**Cost.** One snapshot and one more lookup for each keyed Graph Store write, and for a keyed update that fails. Successful updates make no lookup.

**Not changed.** A deposed leader can refuse to decommission a node that joined under its successor. That applies nothing, and a repetition succeeds.

**Test.** `UncertainOutcomeTest.aDeposedLeaderDoesNotDenyAKeyThatItsSuccessorHasCommitted` and the tester's scenario failed without the fix, and pass. A first version of the test asked at the instant of the resumption, when the node still counted as cut off, and so passed without the fix.
