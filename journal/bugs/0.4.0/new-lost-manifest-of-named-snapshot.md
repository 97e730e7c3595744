# Verification misses a lost manifest that only a dropped name needed (open)

**Found by** an independent tester of archives (a model), in the fix of [the lost first manifest](new-lost-first-manifest-of-archive.md). It predates that fix.

**How it showed.** A snapshot from before the archive got a name, so the archive stored it as backup 2. The name was dropped, and `2.manifest` was lost. `--verify` succeeded, also after another backup.
A restore to a point that had the name was refused. No restore had wrong data.

**Cause.** Verification requires only the backup at which an archive starts, and plans only the restore of `latest`.

**Not attempted.** Verification could report each archived name whose snapshot is in no backup. But a name that was dropped before its backup completed leaves the same records, and is no damage.

**Test.** The expected failure `lost_manifest_of_named_snapshot`.
