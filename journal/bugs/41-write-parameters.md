# Bug 41: A keyed restore commits twice, `ADD` ignores `union-graph`, N-Triples accepts forbidden IRIs

**Found by** an independent tester of open leads (a model).

**Symptom.** As the title says; each request got a 2xx.

**Cause.** `/restore` never read the key. The operations on whole graphs always took the stored default graph. `LineTermScanner` did not
check what an escape decodes to.

**Fix.** `/restore` refuses a key, as `/revert` does. With `union-graph`, `DEFAULT` gets 400 as the source of `ADD`, `COPY` and `MOVE` and
in `CLEAR` and `DROP`, like a `DELETE` without a graph. N-Triples and N-Quads refuse an escaped space, control character or angle bracket in
an IRI.

**Cost.** An export of 0.2.0 with such an escape no longer loads; a new export of the same data does.

**Test.** `UpdateTest.unionGraphRefusesOperationsOnOnlyTheStoredDefaultGraph` failed without the fix. `ExportRoundTripTest` covers the
escapes: the export would replace such an IRI, and so differ from the store.

**Scenario.** `leads-write-parameters` failed on 0.2.0. It passes, with its control.
