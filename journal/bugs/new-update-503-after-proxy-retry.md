# `update` reported a committed write as refused

**Found by** an independent tester of clients (a model), as a remainder of [bug 37](37-update-502.md).

**How it showed.** A node committed an update, and its reply was lost. nginx repeated the keyed request on a node that was cut off.
The command printed that node's 503 without its random key, so a second run would have committed again.

**Cause.** `NodeClient` took every 503 of a node for a final refusal, although a proxy may repeat a request that has a key.

**Fix.** After a 503 to a keyed request the outcome counts as unknown, and `update` prints its key. `restore` and `revert` send no key, so a proxy must not repeat them.

**Cost.** Without a proxy, `update` also calls the outcome of a 503 unknown.

**Test.** `NodeClientTest.updateNamesItsKeyUnlessTheNodeRefusedIt` had expected the old message. With the new expectation it failed without the fix, as did the tester's scenario.

**Review.** An independent tester (a model) showed that after this fix no case depended on `Retry-After`, because `update` always has a key. `NodeClientTest.revertReportsAnUnknownOutcomeUnlessTheNodeRefusedIt` fails if the check of that header is replaced by either constant.
