# `backup --verify` without `--shared` passed a damaged archive

**Found by.** An independent tester of backups (a model).

**How it showed.** With a truncated record, the command exited with 0, and a restore to `latest` was refused.

**Cause.** The command had its own verification, of the backups only.

**Fix.** Both use `LocationVerifier`, which also checks that each record continues the previous one and that `latest` can be planned.

**Cost.** `verify` reads each record twice.

**Test.** `ArchiveVerificationTest.aLocalVerificationReadsTheArchive`.
