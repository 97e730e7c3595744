# New bug: An exchange or a hash join of thousands of columns ends a node

**Found by** an independent tester of queries (a model).

**Symptom.** A distributed join or sort of 12,000 rows with 9,000 variables ended nodes with `--memory 800m`.
The scenario of [wide `SERVICE` results](new-wide-service-and-grouping.md) also still ended its node, in two of three runs.

**Cause.** `ExchangeStep` allocated up to 12,288 rows of each column without a reservation, and `StageOutput` at least 256 per destination.
`JoinProbe` gathered up to 8,192 matches of each column, 350 MB in that scenario, so it failed if two probes overlapped.

**Fix.** All three derive their row count from `Batch.getRowLimit`.

**Cost.** Smaller blocks from 64 columns on; not measured. Four concurrent sorts of the scenario exceeded their timeout of 30 s on a busy machine.

**Test.** The cases of `WideRowBuffersTest` for exchanges, hash joins and stage outputs failed without the fix. The second first counted the hash table too, and now lets it spill.
