# Stripes of subjects

## Problem

A load gives each replica group one run of SPO, and subjects of one kind are adjacent. With 10 billion triples on 42 storage nodes, the busiest node had a ninth to a twelfth of the CPU time of each stage that scans papers or activities.
It used 6.7 of its 8 cores, and sent up to 500 MB where a machine moves 340 MB/s. So such stages took three to four times as long as on all nodes.

## Options

| Option | Outcome |
|---|---|
| Send the scanned rows to idle nodes | Not built. Sending a row costs three times as much as scanning it |
| Stripe only one of the three replicas | Not built. Short queries could keep the other two, but the replica groups would no longer be disjoint |
| Deal the SPO ranges of a load to the groups in turn | Built, as `subject-stripes`. It moves no data |

## Measurements

14 nodes with one replica each, which stand for 14 groups; 12 million triples, no copies, 5,000 random short queries after as many for the warm-up. One run each.

| | One run per group | Six stripes |
|---|---|---|
| Messages per short query | 11.2 | 13.7 |
| Of those, `query.fetch` and its forwarded messages | 9.8 | 12.2 |
| Read rounds per short query | 2.25 | 2.36 |
| Nodes of the last stage of the triangles; of the top 100 | 5; 3 | 13; 6 |

**The default is one run**, because short queries come first and their messages are most of their cost. A step that looks up ten papers reaches 3.8 of 4 groups, but 7.3 of 14.
