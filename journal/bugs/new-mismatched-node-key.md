# Bug: A node started with a key that did not match its certificate

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `credentials renew` failed between its two files and exited 1. A node with that directory logged no error, and every TLS handshake failed.

**Cause.** Nothing compared the key with the certificate. A partial copy of `node/` has the same effect.

**Fix.** `PemFiles.checkKeyPair` runs at the start, also for `https-key`, and the error says to copy both files or to repeat `renew`.
Reusing the old key would make `renew` a single rename, but a cluster could then never replace its key.

**Cost.** None. A failed `renew` must still be repeated.

**Test.** `ClusterCredentialsTest.aNodeRefusesTheKeyOfAnotherCertificate` failed before the fix.

**Scenario.** `tester-operator-renew-mismatched-key` failed on 0.2.0, and passes with its control.
