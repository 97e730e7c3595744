# New bug: `export --output` replaced a symbolic link, and widened a private file's mode

**Found by** an independent tester of the operator's tools (a model), by reading.

**How it showed.** The link became a file, and its target kept the old export. A file of mode 640 became readable by all.

**Cause.** The command renames a new file over the given path.

**Fix.** It replaces the file that an existing path resolves to, and gives the new file that one's mode before it writes a statement. The owner and the group are those of a new file.

**Test.** `OperatorFilesTest.anExportKeepsTheLinkAndTheModeOfItsOutput` failed before the fix.
