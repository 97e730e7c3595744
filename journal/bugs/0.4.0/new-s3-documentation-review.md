# The S3 client, compared with S3's documentation

A model read the pages on conditional writes and on `ListObjectsV2`, and the client. No request went to Amazon's service.

| The documentation says | The client |
|---|---|
| A conditional write gets 412 if the key exists | Reports an existing object. It also gets that for its own repeated request, so each caller reads or compares the object |
| Concurrent conditional writes can get 409, and should be repeated | Fails transiently, and the job repeats the attempt |
| `If-Match` needs the permissions to put and to get | The manual asks for both |
| A bucket policy can enforce conditional writes | The probe of an export gets 403, and the export then uses only `If-None-Match` |
| A listing with status 200 can have invalid XML, and has up to 1,000 keys | Accepts a listing only if its last page has `IsTruncated` false |
| Directory buckets refuse path-style requests | The manual requires those requests |

**One defect.** If the response to the first request of [the probe](033-cancelled-export-writes-into-next.md) was lost, its repetition got 412, and the export ran without placeholders. That is now a transient failure, which `S3StoreTest` checks.
