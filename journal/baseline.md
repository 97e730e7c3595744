# Baseline

The tag `baseline` is commit `fc5e35ba2d8ea8b3ed9f45ba53d882e22a0c913b`: the first version that ran
the working day end to end. Later versions are measured against it in [version-comparisons.md](version-comparisons.md).

Its figures come from 5 node processes on one 32-vCPU AMD EPYC guest that other work had driven to
a load average of 85, in single runs. They show that it worked, not how fast it was.

| Check | Result |
|---|---|
| Five files of public life-science RDF, 39,943 statements | 10 queries, including full dumps, equal Jena's answers |
| `generate --triples 20000000`, then `load` | 19,994,834 triples in 34.1 s |
| `benchmarks/CompareWithJena.java` on that graph | 513 queries, none different, term by term |
| `bench --query-rate 500`, 30 s, with 2,000 commits/s, 4 analytic clients and a load | No error, no wrong answer, `check` passed. Query p50 20 ms, p99 111 ms. Commit p50 2.2 s, p99 4.4 s, from a backlog that built up during warm-up. Load 66,000 triples/s |
| 20 concurrent `load` processes that share new terms | All join counts exact |
| `kill -9` of all nodes under load, then a restart | 5,603 acknowledged commits all present; serving again after 5.4 s |
| One node down | No error; query p99 20 ms, commit p99 58 ms |

## Against commit 0527231

Three alternating runs each, 3 nodes and the driver on one 8-core guest, 5 million triples. The mixed rows
are 1,500 queries/s, 750 commits/s and 4 analytic clients, for 20 s after 35 s of warm-up.

| | `baseline` | 0527231 |
|---|---|---|
| Load, s | 9.7, 10.1, 9.4 | 6.4, 6.8, 6.8 |
| Mixed: query p99, ms | 156, 173, 293 | 32, 18, 26 |
| Mixed: commit p99, ms | 6,128, a backlog that never cleared, 8,847 | 68, 26, 54 |
| Mixed: analytic queries/s | 26, 21, 20 | 46, 68, 50 |
| 32 closed-loop clients alone, queries/s | 8,722, 7,701, 7,611 | 7,747, 10,841, 7,445 |

Peak query throughput alone did not measurably change; the gains are in the mixed load.
