# New bug: `load` skipped a file whose path had `..` after a symbolic link

**Found by** an independent tester of the clients (a model).

**How it showed.** With `current -> releases/r1`, `load --replace data.nt current/../data.nt` read one file, exited with 0, and retracted the 1,000 statements of `releases/data.nt`. Release 0.2.0 does the same.

**Cause.** Each file is listed once, by its normalized path. `Path.normalize` removes `..` lexically, whereas the file system takes the parent of the link's target. The default base IRI had the same error.

**Fix.** `InputDocument.normalizePath` resolves a link that precedes `..`, for both uses.

**Not chosen.** Resolving all links would change the base IRI of every file in a linked directory.

**Cost.** A file with such a path gets another default base IRI than before.

**The same call elsewhere.** `SettingValues` normalizes the paths of settings lexically, and `PeerFile` that of the data directory. They are unchanged, because an upgraded node would otherwise look for its files in another directory.

**Test.** `InputFaultTest.resolvesTheParentOfASymbolicLinkAsTheFileSystemDoes` failed without the fix, as did the tester's scenario.
