# Bug: Numbers in a JSON-LD JSON literal are changed

**Found by** an independent tester of clients (a model).

**Symptom.** In a value with `"@type": "@json"`, `3.2e-9` was stored as `0` and `6.02214076e23` as `6e+23`, without a warning.

**Cause.** titanium-jcs 1.1.1 writes seven fraction digits, or one significant digit with an exponent.

**Fix.** `CanonicalJson` writes the literal by RFC 8785. It keeps all digits of an integer below 1e21 and of a number outside the
range of a double, which that RFC would round or refuse.

**Cost.** None at run time. Literals that are already stored stay as they are.

**Test.** `JsonLdParserTest.keepsTheValuesOfJsonLiterals` failed without the fix.

**Scenario.** `tester-clients-jsonld-json-literal-numbers` failed on 0.2.0. It passes, with its control.
