# 124. One unusable key spoiled the whole key set

**Found by** an independent tester who followed up earlier leads (a model), on real processes.

**Symptom.** With a Brainpool encryption key beside the new signing key, all new tokens got 503, and the node logged nothing.

**Cause.** `JWKSet.parse` fails if one key of a known type cannot be parsed.

**Fix.** `ProviderKeySource` parses each key by itself, and skips with a warning those that fail.

**Cost.** None.

**Test.** `OidcVerifierTest.skipsUnusableKeys`.
