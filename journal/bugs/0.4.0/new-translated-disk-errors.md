# A translated error message made a full disk end the node

**Found by** an independent tester of client histories (a model), as a lead from the code.

**How it showed.** With `LANGUAGE=de` and the C library's translations installed, a node on a full disk exited instead of waiting for space.

**Cause.** Java exposes `ENOSPC` only as the text of `strerror`, and `SpaceAwaitingDisk` matches the English text.

**Wrong guess.** That the launcher's `LC_ALL=C.UTF-8` prevents translations. glibc 2.36 still follows `LANGUAGE` in that locale, and the launcher keeps locales with other character sets.

**Fix.** The launcher, which owns the locale, removes `LANGUAGE` and sets `LC_MESSAGES=C`. It keeps the character set.

The first attempt removed only `LC_ALL`, which had hidden the other variables. An independent tester (a model) showed that one of them with a missing locale then put the JVM in the C locale, and
commands refused non-ASCII arguments. The launcher now removes all of them.

**Cost.** The system's error messages are in English, like all others.

**Test.** `fixed/test_translated_disk_errors`, which fails without the fix. `fixed/test_missing_locale` fails with the first attempt.
