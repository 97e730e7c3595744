# The time of the test suite

**Problem.** `.ci/run` took 48 minutes on 32 cores. Maven starts a module only after the tests of its dependencies, along a chain of 14 modules, and ran three JVMs per module.
The fault run, a second build and 88 process tests followed serially, and 35 of those are expected failures, which cannot fail a run.
No log of such a run was kept, so its phases are not known. The figures below are of separate runs.

**Limit.** All jobs together use 270 CPU minutes, which is 8.4 minutes on 32 cores.

All measurements shared the machine with other work, at a load average of 100 to 375. CPU times carry over to an idle machine; wall times do not.

## Where the time goes

One run of the queue. CPU time was sampled from `/proc` every 0.4 s, for all processes of a job.

| Jobs | Count | CPU minutes | Longest, in CPU seconds |
|---|---|---|---|
| `cli`, whose tests start nodes as processes | 48 | 57 | `UpgradeTest`, 1,660 |
| Process tests and the fault run | 56 | 50 | The fault run, 437 |
| `cluster-simulation` | 77 | 43 | `ClusterSimulationTest`, 400 |
| `sparql` | 52 | 37 | `DifferentialTest`, 1,170 |
| `server` | 69 | 23 | `WebPageTest`, 99 |
| Static checks | 71 | 13 | |
| All others | 249 | 47 | `BalancerTest`, 550 |

The compilation before them takes 31 s, or 132 s with an empty Maven repository on the loaded machine.

That run took 28.8 minutes. A second one, after sharding and with 104 more tests, took 28.5 minutes and 326 CPU minutes, and had 7 cores for part of the time.
**On a nearly idle machine, one run took 12.7 minutes**, with 211 CPU minutes for 8,524 tests. The jobs of `--quick` used 77 CPU minutes, which predicts 3 to 4 minutes.

## Options

| Runner | Finding |
|---|---|
| Maven with more forks | The chain of modules stays. Not measured |
| CTest | It has core weights, costs and timeouts, but would make CMake a requirement, and would replace only the 50 lines of the scheduler. Not tried |
| GNU parallel, Ninja | Neither weights a job. Not tried |
| **A queue in Python, with JUnit's console launcher** | Chosen. The process tests need Python already |

Error Prone in Maven follows the same chain: 207 CPU seconds for the first third of the files, so ten minutes for all. The runner therefore reads the compiler's arguments from `pom.xml` and calls `javac` for all modules at once.
`bin/build` still compiles once more, beside the tests, since the process tests should run what users get. That costs 48 CPU seconds.

A JVM per class repeats the warm-up, but isolates the classes and needs no grouping. CPU seconds with the parallel collector and `ActiveProcessorCount=4`, one run each:

| Class | Default compilers | Tenfold C2 thresholds, less inlining | C1 only |
|---|---|---|---|
| `JvmOptionsTest` | 5.0 | 3.1 | 2.3 |
| `RollingRestartTest` | 23 | 15 | 12 |
| `PitfallsTest` | 59 | 41 | 29 |
| `MembershipTest` | 66 | 40 | 30 |
| `ShaclTest` | 85 | 56 | 46 |
| `ContainsDifferentialTest` | 86 | 48 | 43 |
| `FounderReplayTest` | 95 | 62 | 61 |
| `StageSimulationTest` | 28 | 19 | 23 |
| `BalancerTest` | 214 | | 550 |

So C1 is the default, and ten classes get the late C2. Nodes that run as processes keep the product's options.
Splitting has a price: `DifferentialTest` uses 805 CPU seconds in one JVM and 1,170 in nine.

`UpgradeTest` and six other classes are split by method, and four parameterized methods by invocation. JUnit's parallel execution would be simpler, but tests that choose free ports would race in one network namespace.

## Equal counts

- JUnit's discovery over all compiled test classes, with any name, lists 2,234 methods. Each of them has a result in the queue's reports.
- Whole classes and the queue gave the same count for every class that was not edited between the two runs: 8,288 tests, none skipped.
- Surefire and the console launcher agree on the six modules that were compared, with 507 tests.
- A planted null return, an unused field in a test and a failing test each failed their job.

## Tests that failed now and then

| Test | Cause | Change |
|---|---|---|
| `test_long_list_timeout` | [A bug](bugs/new-translation-ignores-timeout.md): passes over the list without a check of the deadline | Fixed |
| `test_saturated_link_election`, `test_stalled_reads` | Each failed once, at low priority under a load of 200, by a leader's timeout and by a query's timeout of 2 s. Starvation is likely, but not proven | Process tests have the highest priority, and these two and the previous one reserve six cores |
| `SmallHeapTest.storesConcurrentUploadsOfLiteralsAtTheTermLimit` | It failed once under the same conditions: a node lost contact with its majority | The `cli` tests have a higher priority than other classes |

In the second run, at a load of 200 to 375, nine jobs failed without a deterministic cause. None was changed:

| Job | Failure | Finding |
|---|---|---|
| The fault run | A node did not scrub its files within 180 s; no violation | The scrub is paced by the wall time of its tasks. The same damage, injected by hand, was repaired in seconds |
| `test_declared_copy` | The copy's process exited at its start | **Unknown**, and no timeout. Four more runs passed. A failure now prints the ends of the nodes' logs |
| `BulkLoadTest.aReplacementStartsAgainIfTheEditsExceedItsCorrection` | The second edit committed before the load | **Unknown** |
| `test_saturated_link_election` | A leadership ended, also as `slow_leader` | It failed three times at a load of 200 or more, and passed twice |
| `test_delayed_s3_export_requests`, `WebPageTest`, `AdminCommandsTest`, two of `DifferentialTest` | Timeouts, or an unreachable replica | Starvation is likely. The one that hit the job's timeout was not repeated |

Four of them were examined later:

| Test | Cause | Change |
|---|---|---|
| `test_saturated_link_election` | Not the links: at a load of 80, its control failed 2 of 4 times, and the test 3 of 4. The leader's own bursts gave it a delay of 4 to 5 ms for 2 s, against 0.5 ms on a follower, and it handed over | A handover needs a product of excess delay and duration. At a load of 95, 1 of 8 runs then had one. A fully starved leader still hands over or times out, as it should |
| `BulkLoadTest.aReplacementStartsAgain...` | By the code, a reservation holds edits for 10 s, and the starved attempt took longer. Not reproduced | The edit may come first only if it has waited that long |
| `AdminCommandsTest` | [A race](bugs/0.5.0.md) between a failed restore's job and the next command | Fixed |
| `test_declared_copy` | **Still unknown.** No exit in 4 runs on starved cores, nor in 28 recoveries of copies that were taken at random moments under writes. The kernel's log has no kill, and the start has no timeout | None |

## What remains

- Record the durations on an idle machine, with `bin/test --record-durations`. The present ones are estimates: the CPU time or 40% of the loaded wall time, whichever is more.
- A fifth of the CPU time is in `cli`, where every command and node starts a cold JVM. A class data archive in the distribution should cut that, for users too.
