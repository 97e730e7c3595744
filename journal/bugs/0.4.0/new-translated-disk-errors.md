# A translated error message made a full disk end the node

**Found by** an independent tester of client histories (a model), as a lead from the code.

**How it showed.** With `LANGUAGE=de` and the C library's translations installed, a node on a full disk exited instead of waiting for space.

**Cause.** Java exposes `ENOSPC` only as the text of `strerror`, and `SpaceAwaitingDisk` matches the English text.

**Wrong guess.** That the launcher's `LC_ALL=C.UTF-8` prevents translations. glibc 2.36 still follows `LANGUAGE` in that locale, and the launcher keeps locales with other character sets.

**Fix.** The launcher, which owns the locale, removes `LANGUAGE` and sets `LC_MESSAGES=C`. It keeps the character set.

**Cost.** The system's error messages are in English, like all others.

**Test.** `fixed/test_translated_disk_errors`, which fails without the fix. It covers `LANGUAGE`; no test installs a locale with another character set.
