# Bug 37: After a 502, `update` reports a failure and withholds its key

**Found by** an independent tester of open leads (a model).

**Symptom.** A committed update was reported as "Bad Gateway", without the key for a safe retry.

**Cause.** Only 504 and a lost connection counted as an unknown outcome.

**Fix.** Every 5xx is an unknown outcome, except a 503 with `Retry-After`, as a node sends it. `revert` and `restore` never said that an
outcome is unknown; they now share `WriteRequests` with `update`.

**Cost.** None.

**Test.** `NodeClientTest.updateNamesItsKeyUnlessTheNodeRefusedIt` failed without the fix.

**Scenario.** `leads-update-502-hides-key` failed on 0.2.0. It passes, with its control.
