# Counts, dry runs and several large operations

## Problem

An update of 2,220 statements and a mistyped one both got a bare 204. Renaming a namespace in one request of three operations got 413, because the changes that a later operation reads were kept in maps on the heap.

## Counts of a commit

| Option | Verdict |
|---|---|
| Count the instantiated templates | Free, but counts repeated and present statements |
| Compare the changes with the base snapshot | Two concurrent adds of a statement both count, and a retry under the same key would report nothing |
| Ask the SPO replicas which statements differ between T - 1 and T | Chosen. It is exact, stores nothing, and shares `streamDifferences` with the validation of reads. It reaches every range, so it runs only on request |

A dry run has no T, so it uses the second option. It replaces a new term by a hash, because a mistaken dry run would otherwise leave millions of terms in the lexicon.
A later operation must be able to decode the terms of an earlier one, so those are still minted.

## Changes that spill

| Option | Verdict |
|---|---|
| Read the runs of the bulk writer | They have no order of operations, and are sorted in all four orders whether read or not |
| A hash table that spills | An operation must not see its own changes, and lookups need sorted keys anyway |
| An append-only `ChangeLog` in query memory, whose prefix is merge-sorted when an order is first read | Chosen. The same rows give a dry run its distinct changes |

The table of the transaction's new terms, 64 bytes of heap per term, had to spill too.

Four processes with `--memory 768m` on a shared machine, 900,000 statements, one run each, including the start of the command:

| Request | Time |
|---|---|
| Insert them in one operation, with counts | 7.9 s |
| Dry run of renaming their subjects | 7.3 s |
| Rename subjects, predicates and objects in three operations, with counts | 27.8 s |

The sort runs on one thread, and each operation copies the sorted changes once per order that it reads. Neither was tuned.
