# An export succeeded without a file whose copy had an empty response

**Found by** an independent tester of clocks and exports (a model), before any release made copies.

**How it showed.** One `CopyObject` got the status 200 without a result, and was not carried out. The export ended with `_SUCCESS` and 16,560 of 20,000 statements.

**Cause.** S3 sends that status before it copies. `S3Store` discarded the response, and the SDK accepts one without a result.

**Fix.** A response without an entity tag proves nothing, so `S3Store` then asks for the object. Refusing such responses was rejected: 0.4.0 works with servers that send no entity tags.

| Response without an entity tag | It had meant | Now |
|---|---|---|
| A copy | Copied | The object must exist |
| The copy of the probe | That the server cannot copy, so the task used plain writes | The same check; the job retries |
| `PUT`, also of backups and archives | Stored | The object must have the size of the contents |
| `HEAD` | The object exists | A `GET` decides |

A copy now also has `If-None-Match`, so that a late one replaces no file of the next export. If the server refuses that header and the object is absent, the copy is repeated without it.

**Cost.** One or two more requests for each such response or refusal. A gateway that answers every `GET` with a page of its own still makes an object appear to exist.

**Tests.** `rejectsACopyWithoutAResultOrAnObject`, `verifiesAWriteOrHeadResponseWithoutAnEntityTag` and `aCopyKeepsAnObjectThatWasCreatedAfterTheCheck` of `S3StoreTest` failed without the fix.
