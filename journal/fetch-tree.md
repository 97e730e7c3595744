# The fetch tree

## Problem

A query with d dependent lookups needs d + 1 one-way hops between the nodes. At 12 billion triples it took 2.6 rounds and 7.1 calls. [Forwarded lookups](forwarded-lookups.md) followed the join order,
only a step's sole replica could forward, an unknown constant took a round of its own, and one late reply ended all forwarding of its query.

## Design

`QueryTrees` derives trees from the triple patterns, breadth-first from the constants and before planning. A tree only fills the query's `StarCache`; the operators read whatever is missing, so a wrong tree costs time and no answer.

| Part | Rule |
|---|---|
| Roots | Every constant subject and VALUES list. For the parts that these do not reach, one constant object: a resource before a literal, and a class only in a union |
| Groups | A tree enters OPTIONAL and EXISTS but does not leave them, never crosses from one branch of a union to another, and ends at a subquery's LIMIT if that is under 20 |
| Filters | A node's branches are followed only if it has the required predicates, constants and ranges of inline values |
| Width | The replicas of a level forward only if they are at most two. Otherwise they return their next tasks, which the coordinator merges and sends for all branches at once |
| Constants | The lexicon's replica returns the ID and forwards the tree |
| The coordinator's own keys | It gets their task like any replica, so their subtree does not wait for the join order |
| Hedges | The coordinator's tasks are ordinary hedged calls. An announcement repeats a forwarded task with its subtree, and the coordinator calls another replica with it if the reply is late or a refusal |
| Hubs | A single prefix returns its first page, from which the operator continues |
