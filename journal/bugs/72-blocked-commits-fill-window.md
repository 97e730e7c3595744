# Bug 72: commits to an unavailable range made those to healthy ranges fail

The project's own records suspected it, and an independent tester of liveness (a model) showed it with 800 clients that retried.

## Cause

A commit keeps its permit of the `CommitWindow` for up to 2 s, on the assumption that a slow commit means a busy leader. Commits that waited for an unavailable range took all permits.

## Fix

While some range lacks a majority of unsuspected voters, a permit ends after the window's target delay of 100 ms. Requesting the permit after the lookup of terms was rejected:
it leaves out the commits that the leader refuses, and lets lookups go stale in the queue. Refusing a commit before its permit needs its term IDs, and so the lookup.

Cost: during such an outage the window protects an overloaded leader less. It still has a bound, about 500 blocked clients per node in a cluster of 32 nodes or more (by arithmetic).

## Tests

`CommitWindowTest.commitsLeaveTheWindowAtOnceWhileARangeIsUnavailable`, which uses the new parameter and so cannot run on the old code. Scenario `liveness-j16-blocked-commits`.
