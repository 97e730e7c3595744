# Bug: A node started with a key that did not match its certificate

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `credentials renew` failed between its two files and exited 1. A node with that directory logged no error, and every TLS handshake failed.

**Cause.** Nothing compared the key with the certificate. A partial copy of `node/` has the same effect.

**Fix.** `PemFiles.readMatchingKey` runs at the start, also for `https-key`, and the error says to copy both files.
Reusing the old key would make `renew` a single rename, but a cluster could then never replace its key.
So `renew` makes three atomic writes: both keys to `key.pem`, the new certificate, and the new key alone. A node takes the key of its certificate.
One file for both, or a link to a directory, would have changed the layout that operators copy.

**Cost.** An earlier release reads only the first key, so it cannot use the files of a `renew` that stopped before its last write.

**Test.** `ClusterCredentialsTest.aNodeRefusesTheKeyOfAnotherCertificate` failed before the fix. `anInterruptedRenewalLeavesAUsablePair` stops after each write.

**Scenario.** `tester-operator-renew-mismatched-key` failed on 0.2.0, and passes with its control.
