# Checked joins, commits and loads on 48 nodes

The run of 0.2.0 on 200 machines never checked its answers, and had about 20 unexplained elections.

**Method.** 48 processes of 8089be72 in three zones, each with `--memory 800m --cores 2`, ran on one machine of 32 cores. Other tests shared it, at a load average of about 100 to 180.
Eight writers committed keyed notes. Joined loads of three shards and 110,500 statements followed each other, with each step of a three-step join in another shard. Nine readers
ran that join for one subject, for a whole load, and from a writer's notes. Each count and sum was compared with the commits up to its snapshot. A load had to be visible wholly or not at all, and
no snapshot could go backwards. Nodes were killed, paused, emptied and cut off for up to 12 s, for four minutes. The script is not part of the project.

| | Default settings | Stages forced, no read copies, `repair-delay` 8s, `retention` 30s |
|---|---|---|
| Faults | 13, one of them the cut of a zone | 11 |
| Commits | 14,447 | 10,269 |
| Loads, all committed | 24 | 17 |
| Checked answers, none wrong | 9,005 | 2,517 |
| Queries without an answer within 5 s, also on paused nodes | 6 | 48 |
| Elections before the first fault | 0 in 60 s | 0 in 20 s |
| Longest time without an acknowledgement during a fault | 2.5 s, for the zone | 2.7 s |
| Final `check` | Passed | Passed |

None of the joins over a whole load ran past 45 s. One machine has no network delay, and the rate was about 45 commits/s, so this does not explain the elections on 200 machines.
