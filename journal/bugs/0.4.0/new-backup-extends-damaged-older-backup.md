# A backup extended a chain whose older backups were damaged

**Found by** a comparison of the manual with the promises of 0.4.0 (a model). The manual refused a chain with "a missing or damaged file", and an earlier edit had narrowed that sentence instead of fixing the code.

**How it showed.** With a flipped bit in a file of backup 1 that backup 2 no longer used, backup 3 succeeded, both in a directory and as a job.

**Cause.** Since 0.4.0, a backup read only the frames that the previous one lists, wherever they are stored. So the new backup itself could be restored, but the older ones could not.
By the code, a `restore --to` that looks for a named snapshot reads every manifest, so a damaged one could also fail the restore of the latest point.

**Options.** A check of only the manifests, indexes and sizes is cheap, but misses a flipped bit. One task for each span of the whole chain would grow without a bound, and could exceed its timeout.

**Fix.** After the previous backup, the command or the nodes read all other manifests, and each index that the previous backup does not use, with its own frames. Each index is one background task, `admin.verifySupersededIndex`, which a node of 0.4.0 leaves to an upgraded one.
The backups of releases before 0.4.0 are not read, since the first later backup is full.

**Cost.** A backup also reads the superseded data of its chain, so its time grows with the chain; that was not timed. Such damage now refuses a backup that could have been restored, and so ends an archive that needs one for a name.
A job that a node of 0.4.0 owns checks only the previous backup.

**Test.** Both cases of `DamagedChainTest` failed without the fix.
