# New bug: The scrub never verifies the lexicon's manifest

**Found by** an independent tester of the core (a model).

**How it showed.** A flipped byte in `lexicon/manifest` stayed unnoticed until a single node refused its next start.

**Cause.** The scrub listed only segments, and the manifest is written only when its contents change.

**Fix.** Each pass reads the manifest, and writes it again from the heap if it is damaged, outdated or missing. The [other small files](new-scrub-skips-identity.md) followed.

**Test.** `ReplicaRepairTest.theScrubWritesADamagedLexiconManifestAgain` fails without the fix. The tester's scenario passes now.
