# New bug: A Latin-1 comment in `users` prevents a restart

**Found by** an independent tester of queries (a model).

**Symptom.** A running node accepted the file without a warning, but exited at its next start with "is not valid UTF-8".

**Cause.** The start decoded the file strictly, whereas reloads and commands replace invalid bytes.

**Fix.** All use `UserFile.decodeText`.

**Cost.** None. The commands still do not warn of invalid lines.

**Test.** `ClusterCredentialsTest.aNodeStartsWithInvalidUtf8InAComment` failed without the fix.
