# Bug 78: `load` spins forever after a Turtle file of 16 bytes

**Found by** an independent tester of loads (a model).

**Symptom.** A directory with a Turtle file of exactly 16 bytes and an N-Triples file never finished loading.

**Cause.** The Turtle part's array became a spare buffer. `LineSplitter` accepted it, although it held only the 16 bytes of padding,
and grew it to a multiple of the 0 bytes read so far.

**Fix.** A spare buffer is used only if it is at least as large as a new one would be. It costs nothing.

**Test.** `LineParserTest.acceptsASpareBufferOfAnyLength` timed out without the fix.

**Scenario.** `loads-spare-buffer-hang` failed on 0.2.0. It passes, with its control.
