# The layout of the source tree

## Problem

25 modules stood side by side, two of them named `simulator` and `simulation`. `storage` had more than 70
classes in one package, and `gateway` and `sequencer` more than 40 each, so nothing showed or enforced what may
use what. 21 class names occurred twice, and two classes that only tests use were in the product's jars.

## Decision

- Modules are grouped into six layers, listed in [architecture.md](../docs/architecture.md#modules).
- The three packages are split by job, along their existing class dependencies, so no logic changed.
  `ModuleDependencyTest` now refuses a cycle between their packages.
- A declaration became public only if javac resolves a use of it from another package: 97 types and
  404 members. That is the price of the split: Java has no visibility for "this module only" short of the module system.
- `MemoryDictionary` and `LocalCluster` are shared through test jars. A module for each would have added two
  modules of one class. `EmbeddedCluster` stays in the product, whose warm-up uses it.
- Two names still occur twice: the checkers `SnapshotContents` and `RetractionConflicts` check the same
  promises in the simulation and on real processes, and reports name them.
- The tag of a stored subtype is a hash of its simple name, so none was renamed. In `stored-layouts.txt`
  only package prefixes changed.

## Earlier names

Earlier journal entries and commits use the names on the left.

| Before | Now |
|---|---|
| Module `simulator` | `simulated-runtime` |
| Module `simulation` | `cluster-simulation` |
| Module `cluster` | `protocol` |
| `bench.driver.RunContext` | `DriverContext` |
| `bench.driver.Workload` | `WorkloadSettings` |
| `bench.workload.Evaluation` | `ShapeContext` |
| `bench.workload.KeySampler` | `EntitySampler` |
| `bench.workload.Rows` | `AnswerRows` |
| `cli.RequestOptions` | `SparqlOptions` |
| `expression.Frame` | `EvaluationFrame` |
| `expression.Replacement` | `ReplacementTemplate` |
| `lexicon.MergePolicy` | `SegmentMergePolicy` |
| `log.Messenger` | `RaftTransport` |
| `node.MembershipKeeper` | `MembershipClient` |
| `placement.MergePolicy` | `RangeMergePolicy` |
| `query.access.KeySample` | `IntervalSample` |
| `query.execution.Lane` | `PipelineDriver` |
| `query.operator.sort.SortedRows` | `SortedColumns` |
| `query.stage.Spine` | `StepSequence` |
| `rpc.Frame` | `MessageFrame` |
| `rpc.Lane` | `TrafficClass` |
| `server.http.Dispatcher` | `HttpDispatcher` |
| `server.http.Exchange` | `HttpExchange` |
| `simulation.FileDamage` | `SimulatedFileDamage` |
| `simulation.History` | `ReferenceModel` |
| `simulation.Vocabulary` | `TermGenerator` |
| `sparql.evaluation.ServiceCaller` | `HttpServiceHandler` |
| `verification.fault.ProcessCluster` | `ChildProcessCluster` |
