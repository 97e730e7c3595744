# 77. Large writes, loads and restores committed after a revocation

**Found by** independent testers of permissions and of earlier leads (models), on real processes.

**Symptom.** An upload of 3 million statements committed 2 s after its role was removed, and a validated load up to 10 s after. A joined load committed the shard of a revoked user, and `restore --graph` replaced a graph.

**Cause.** Updates confirmed their grants before sorting, staging, sealing and validation. A group of loaders confirmed only the report that started its publication, and restores nothing.

**Fix.** `CommitAttempt` confirms the [authorization](075-held-request-keeps-grants.md) before every submission, which all commits and publications pass. A guard between staging and `beginCommit` was rejected, because the seal and the validation follow it.

The host of a group has neither the tokens nor the groups of its members. So `ReportAuthorization` ends their polls and waits for one more report of each, which the receiving node has authorized. That needs no new message, and works with the loaders and nodes of 0.4.0.
A revoked loader falls silent, and the load is aborted after `load-timeout`.

**Cost.** A load needs all its loaders until it is submitted, and one round of reports per submission. A restricted write takes one more snapshot round after each validation. Not measured.

**Test.** `RevocationTest.refusesALargeUploadWhoseRoleIsRemovedAfterItsBody`, and `RestrictedLoaderTest.commitsAJoinedLoadOnlyAfterAFurtherReportOfEveryShard`.
