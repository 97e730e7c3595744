# A quoted `data-dir` started an empty node

**Found by.** An independent tester (a model).

**How it showed.** With `data-dir = "/PATH"`, or a no-break space before the path, the node founded a new cluster in a directory beside the settings file.

**Cause.** `SettingValues` kept quotes and Unicode spaces, so the path was relative.

**Fix.** It strips Unicode spaces, also around the items of a list. It refuses a value that starts with a quotation mark, and a path that starts with `~` or a variable. Removing the quotes instead would
move a node that has run in the misread directory to an empty one. `S3Settings` now ignores a byte order mark, which had become part of the access key.

**Cost.** Such a file must be corrected before the node starts.

**Test.** `SettingFileTest` and `S3SettingsTest`.
