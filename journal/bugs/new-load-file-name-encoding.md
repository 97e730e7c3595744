# `load` failed on a directory with a file name that is not UTF-8

**Found by** an independent tester of clients (a model).

**How it showed.** "No such file or directory" for a file that the loader had just listed. Nothing was loaded.

**Cause.** `InputDocument` converted the `Path`, which keeps the bytes of a name, to a `File`, which holds a string with replacement characters.

**Fix.** It opens the `Path`. Such a name still cannot be an argument of its own, because the JVM decodes arguments; name its directory. No cost.

**Test.** `InputFaultTest.loadsFilesWhoseNamesAreNotUtf8` failed without the fix.
