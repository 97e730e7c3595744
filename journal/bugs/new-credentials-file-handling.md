# New bug: `credentials` cannot remove a user beside invalid UTF-8, and keeps temporary files

**Found by** a tester of this release's fixes from the code, and reproduced by a developer (both models).

**Symptom.** With a Latin-1 comment in `users`, `remove-user` and `add-user` exited 1 with "is not valid UTF-8", while running nodes accept the file's tokens.
Three killed runs of `renew` left three files `.nunatak*.tmp` in `node/`, which can hold a private key, and a later run kept them.

**Cause.** Only the reload decoded the file leniently. Temporary files have random names, and nothing looked for them.

**Fix.** The commands decode each line as the reload does, and write the other lines back byte for byte. Each command deletes the temporary files once it holds the lock.

**Cost.** None. A node with such a `users` file still does not start.

**Test.** `ClusterCredentialsTest.changesOfUsersKeepALineWithInvalidUtf8` and `aCommandDeletesTheTemporaryFilesOfAnInterruptedOne` failed without the fix.
