# A small JSON-LD upload of numbers waited for a large one

**Found by** an independent tester of the parsers (a model). It is a regression of the [bound on concurrent expansions](new-jsonld-expansion-gaps.md), and no release has it.

**Symptom.** A document of 23 KB with 8,760 numbers got 504 while another client slowly uploaded 0.7 MB of JSON-LD.

**Cause.** The estimate that decides whether a document needs the permit for large buffers counted the longest context IRI for each number. The slow upload held the only permit.

**Fix.** That estimate omits numbers, booleans and nulls, which share the datatype IRI of their term. The limit that gives 413 is unchanged.

**Not chosen.** Omitting them always would undo the bound: Titanium expands a scoped context, an ID map key and an index property again for each value, also for a number. Reading a body before taking the permit would let all concurrent uploads buffer up to the size limit.

**Cost.** They still count in a document whose contexts define a scoped context, or an ID, language or property index map. Such a document may still wait, as may one with thousands of very short strings.

**Tests.** `ParseBudgetTest.jsonLdValuesThatShareTheirDatatypeNeedNoBufferPermit` failed without the fix, as did the scenario. `jsonLdNumbersThatEachMayGetAnIriNeedTheBufferPermit` checks the three exceptions.
