# A retry got 403 although its first attempt had committed

**Found by.** A review of the documentation (a model), which listed it as an exception to the promise that a retry returns the first outcome.

**How it showed.** A keyed write committed, and its user lost the grant or the `write` role. The retry got 403, which a client takes to mean that the write has no effect.

**Cause.** Roles and grants are checked in several places, all before the key is looked up.

**Options.** Returning the first outcome needs the digest of the body, so each check would have to move behind the parser, and a user without any grant would get counts and conflict reports.
Answering 504 to every refused keyed write would hide the refusal of a first attempt.

**Fix.** `HttpDispatcher` looks up the key of every request that would get 403, and answers 504 if it is used or the lookup fails. Keys belong to one user, so that reveals nothing about others.
The role of a user who sends a key is now checked there too. A 401 stays: without a user there is no key to look up.

**Cost.** One lookup for each refused keyed request. A 403 does not use up the key, so an attempt that a proxy holds back can still commit if the grant is restored. So can [one whose token has the grant](new-commit-after-keyed-403.md).

**Test.** `RevocationTest.aRetryAfterARevocationGets403OnlyIfItsKeyIsUnused` got 403 without the fix. Its first draft expected 504 for a patch of a user with another grant, which already got the first outcome.
