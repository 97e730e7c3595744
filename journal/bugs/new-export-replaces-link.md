# New bug: `export --output` replaced a symbolic link, and widened a private file's mode

**Found by** an independent tester of the operator's tools (a model), by reading.

**How it showed.** The link became a file, and its target kept the old export. A file of mode 640 became readable by all.

**Cause.** The command renames a new file over the given path.

**Fix.** It replaces the file that an existing path resolves to, and gives the new file that one's mode before it writes a statement.
A tester of this fix (a model) saw that an export by root then locked the file's owner out, so root now keeps the owner and the group too.
A third tester (a model) found that a dangling link was still replaced, that a file of root lost its group, and that `--output /dev/stdout >> FILE` replaced FILE.
The command now follows links one by one, refuses those in `/proc`, and assigns the group whenever it may.

**Test.** `OperatorFilesTest.anExportKeepsTheLinkAndTheModeOfItsOutput`, `anExportByRootKeepsTheOwnerOfItsOutput`, `anExportCreatesTheTargetOfADanglingLink` and `anExportDoesNotReplaceTheFileOfADescriptor` failed before their fixes.
