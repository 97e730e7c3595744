# A cancelled export wrote into the next one (open in part)

**Found by.** An independent tester of the protocol between nodes (a model).

**How it showed.** A second export to the emptied location succeeded with statements that had been retracted before it started.

**Cause.** The marker, the results and the files had the same names in every export, and an existing file or result was adopted.

**Options.** The job's ID in the file names was rejected. Every late file would then be added to a finished export, whereas an equal name makes most of them fail, and nodes of two releases would write each file twice.

**Fix.** The marker and the results have the job's ID, and each write checks the marker. In a directory the check follows the temporary file, which an emptying deletes too. An existing file counts only if its text is equal. Before `_SUCCESS`, the listing must have exactly the files of the tasks, which they count from cluster version 5 on.

**Cost.** One `HEAD` for each S3 write.

**Test.** The three cases of `SharedStorageJobTest.anExportAdoptsNoFileOfAnotherJob` failed without the two comparisons.

## A request in flight

A `PUT` that had passed the check of the marker, arrived after the next export had ended, and had a name that this lacked, still added a file: 7,136 statements in an export of one.
The first fix assumed that no S3 write can depend on the emptying. That was wrong:

| Option | Result |
|---|---|
| A multipart upload, which the next export aborts | Rejected: it needs two permissions that the manual of 0.4.0 did not ask for |
| A `PUT` to a name with the job's ID, and then a copy | Chosen for `_SUCCESS`. For data it doubles the storage, since the nodes may not delete |
| A placeholder, and then a `PUT` with `If-Match` | Chosen for data |
| Refusing a location that an earlier job has used | Rejected: another cluster does not know that job |

The placeholder is a gzip file without text, whose comment has the job's ID. The task checks the marker between the two requests, so the emptying deletes the placeholder, and the second request fails. A late first request adds no statement.

A server that ignored `If-Match` would let a late request overwrite a file of the next export. So each job first probes that header and the copy, and stores the result in its plan.
A node of 0.4.0 would adopt a placeholder as a complete file, so both need cluster version 5.

**Cost.** One more `PUT` and `HEAD` for each file of 32 MiB, and five requests for the probe. A versioned bucket keeps each placeholder as an old version.

**Test.** `delayed_s3_export_requests` failed without the fix. `S3BackupTest` runs the requests against SeaweedFS, and `S3StoreTest` the probe against servers that lack them.

## Without `If-Match`, and before cluster version 5

These cases stayed open only because the copy doubles the storage, which is no reason to accept a wrong export.

**Fix.** Without placeholders, a task stores each file in `_job/`, under a name with the job's ID, checks the marker, and copies it. The emptying deletes the source, so a late copy fails.
Only complete files appear, which a node of 0.4.0 can adopt, and each task probes the copy itself, so no plan or message changes. The probe reads its copy back: a server that ignores the source would store empty files.

**Cost.** Such an export takes twice the space until `_job/` is deleted, and three requests for each task's probe.

**Tests.** `delayed_s3_export_copy` failed without the fix. `S3StoreTest.usesNoCopyIfTheServerIgnoresOrRefusesItsSource` covers the probe.

## Two requests in flight

The SDK repeated a placeholder or a source that had timed out. If the first request and the one for the contents both arrived after the emptying, the first restored the object on which the second depended: 7,136 statements again.

**Fix.** Each request has its own placeholder, with a UUID in the comment, or its own source name. The contents then depend on a request that the storage has already executed. `S3Store` turns off the SDK's retries for those requests, and makes the three attempts itself. `_SUCCESS` has the same protection.
A body that changes with each of the SDK's attempts was rejected without a trial: the SDK may also read it for the signature.

**Cost.** Those attempts have no backoff; that of the job follows them. Each failed attempt may leave another source in `_job/`.

**Tests.** `two_late_s3_export_writes` failed without the fix. `S3StoreTest` checks the retries of both kinds.

## What remains

A storage that cannot copy objects gets plain writes. It executes a `PUT` of an absent key whatever has happened since it was sent, and the next export cannot know the key: `late_s3_export_write`.
Refusing such a storage would end exports that the manual of 0.4.0 permits. A node that still runs 0.4.0 writes plainly too.

A proxy that itself sends one request twice, and delays both the duplicate and the next request until the location is emptied, has the same effect. No condition of S3 tells that duplicate from its original.
The expected failure `duplicated_s3_export_write` shows it with placeholders: 7,136 statements in an export of one. A run without `If-Match`, in which the source was duplicated, had the same result.
