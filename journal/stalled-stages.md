# Stages that wait for a silent node

## Problem

An attempt failed when a node had left a ping unanswered for 100 ms. That limit exists so that a short query in stages does not
stall behind a paused node ([joins](distributed-joins.md)). But a collection or a busy host is as silent as a failure. Each such
pause discarded the work of all nodes, excluded a healthy node, and used one of three attempts, after which the coordinator ran the query alone.

The tests that assert that no attempt fails showed it. With four copies of `DifferentialTest.agreesWithJenaOnSmallGraphs` on 8 cores,
one had a failed attempt; the longest collection pause of the four was 106 ms. Two other tests had been changed to accept such failures.

## Options

| Option | Outcome |
|---|---|
| A longer limit | Had been 2 s, which stalled short queries for 2.5 s |
| Do not count the coordinator's own pauses as silence | Not built. It covers nodes in one process, as in the tests, but not a peer's pause |
| Wait for the leader's suspicion | Not built. It takes 350 ms, misses a cut between two nodes, and is also only silence |
| Treat silence as a reason to hedge, as reads do (chosen) | A wrong guess costs only the hedge's work until the node answers |

The stalled attempt keeps its sessions. A second one starts without the node, and is cancelled when the first resumes; letting both run
would double the load just when nodes are slow. An attempt fails after a stall of 2 s. All tests again require that none fails.

## Costs

A stalled attempt holds its rows while the hedge runs, so a query can have up to three sessions on a node. The effect on latency was not measured.
