# `data-dir = ../data` ignored a symbolic link

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** A node that was restarted with the same settings file, through a link to its directory, founded a new cluster.

**Cause.** `Path.normalize` removes `..` without regard to links.

**Fix.** Settings use `FilePaths.normalizePath`, which the loader already had: it resolves the links before a `..`.

**Cost.** A node that has run in the misread directory needs its path corrected.

**Test.** `SettingFileTest.resolvesALinkBeforeItsParent`.
