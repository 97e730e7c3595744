# Checks of release 0.5.0

They ran at 58cc3c01, on one machine that other tests loaded. Three small changes followed, each with its own test: which sizes a backup's verification checks, the name of the `sole-member` file, and one skipped kind of prose.

| Check | Result |
|---|---|
| The 134 scenarios of the bugs of 0.4.0 | 132 pass |
| The 125 scenarios of earlier fixes | 123 pass, and 2 cannot inject their trigger |
| History checker, 5 nodes | No violation in 11,604 requests, with 12 faults and 70 message faults |
| History checker, 21 nodes | No violation in 21,307 requests, with 12 faults |
| Rolling upgrade from 270f7caa with an archive and credentials, rollback, second upgrade, finalization | All 10,677 commits stayed, and the restores from that archive matched |

| Scenario that does not pass | Why |
|---|---|
| `assumptions-shacl-temporal-comparison` | Two of its cases [contradict a W3C test](bugs/0.4.0/038-shacl-temporal-comparison.md) |
| `followup2-upload-resolves-against-graph` | It expects the default base for a named graph too, which [would differ from stored data](bugs/0.4.0/128-upload-base.md) |
| `followup-joined-restart-exits-zero`, `leads-503-applied` | Their setup times out, as it does on 0.4.0 |

`test_long_list_timeout` failed once, 2.3 s after its query's timeout, while the load average on 32 cores was near 90. At a load of 43, three runs were at most 0.6 s late. The test is unchanged.
