# Concurrent paths with many alternatives ended a node

**Found by** an independent tester of query fixes (a model). 0.2.0 has it too.

**How it showed.** 16 concurrent queries `<n1> (p0|^p0|...|p7|^p7)* ?node` over 120,000 statements ended a node of 256 MiB with status 3, and 48 with 24 predicates one of 1 GiB.

**Cause.** A `BatchWriter` reserves the buffers of the one operator that receives its batches. A union passes each batch to all branches, and `FrontierSearch` pushed batches of the largest size without any writer.

**Fix.** `BatchSlicer` reserves the buffers of the further receivers, in both places, and cuts a batch for which it gets no reservation. Both cases now end no node, nor do 64 clients with 256 MiB.

**Cost.** When operator memory is scarce, unions and paths work in batches of 32 rows. On a busy machine, 15 of those 48 queries then exceeded their timeout of 15 s.

**Test.** `UnionMemoryTest` failed without the fix. The slicer of `FrontierSearch` has only the tester's scenario.
`DifferentialTest` and `SparqlConformanceTest` also passed once with every such batch cut into slices of two rows.
