# A restricted user chose what the audit log said about a load

**Found by** an independent tester of clients (a model), on real processes.

**Symptom.** A load replaced `urn:trial:7` with one statement, and its line said `statements=0 cleared_graphs=urn:trial:8`.

**Cause.** The line repeated the loader's `InputSummary`.

**Fix.** Each session seals a `LoadSummary` of its own counts and cleared graphs with its receipts, and the line adds up those of the published sessions. A replay of a committed load can still add a second line with the same `snapshot` and only some sessions; the first line is right.

**Cost.** It needs cluster version 5. The line names up to 100 graphs in place of `named-in-input`.

**Test.** `RestrictedLoaderTest.logsWhatALoadChangedAndNotWhatItsLoaderClaims`.
