# Loading 12 billion triples in steps

**Problem.** 42 storage nodes with 25 GB of disk each must take 12 billion triples, at 70 bytes each, and then a nightly load. The [load on 201 machines](stand-in-runs.md#201-machines-second-run)
had left most cores idle. Nothing below has run on separate machines.

## The leader's admission

In that run the leader spent 6.4 ms per batch of terms on its loop and 6.2 ms of CPU on the search, and the two took turns. That explains its 100 batches/s.
`StagedTermBenchmark` with 600 batches in flight, 15 s per run, on an overloaded machine:

| Build | Runs | Million terms/s | A call to the loop: p50; maximum, ms |
|---|---|---|---|
| One search at a time | 3 | 3.4 to 3.6 | 5 to 7; 302 |
| Three searches at a time; the loop then probes only the filters of the batches admitted since | 3 | 5.4 to 6.4 | 29 to 43; 565 |
| One search, and a turn of the loop ends after 3 ms | 1 | 4.0 | 4; 82 |
| Both (chosen) | 3 | 5.2 to 5.7 | 15 to 17; 138 |

The second row would have risked elections: a loop ran 64 tasks before its timers and sockets, and now always had another admission.
The leader had also parsed its own loader's input, which it no longer does.

Not changed: a new term crosses the network five times, in two lookups and to three replicas; the second lookup could send fingerprints.
Each batch's 10 kB in the log are probably the fingerprints of terms that concurrent batches minted first, and go to every node.

## The second step failed

With 48 nodes in one JVM, the second step stalled in three of three runs. In the two that ran on, it failed because no replica of a lexicon range was up to date.
I guessed at the limits on mappings and descriptors, and then at moves of lexicon ranges. A thread dump showed all background threads unmapping the first step's 30,000 staged files.
The JVM does that one file at a time, after a handshake with every thread, so one JVM exaggerates it. Copies are served by the same threads, and no gap closed for a minute.

| Change | Effect |
|---|---|
| Segment files are deleted on one thread | With the next change, the second step took 21 s; one run |
| Ranges neither move nor merge for 3 s after a load, until all nodes have reported its bytes | 19 moves after the first step, in place of 252 among 676 ranges |

## Disk

48 nodes in one JVM, at 1/500 of the triples and of the range size, without the text index; one run, in which the collector unmapped the files. Sizes are GB per node, multiplied by 500.

| Step, billion triples | Staged: mean; maximum | Stored afterwards, maximum | Needed to pass the staging check, calculated |
|---|---|---|---|
| 5.4 | 5.1; 6.1 | 9.4 | 18.3 |
| 3.0 | 2.9; 3.3 | 14.5 | 19.5 |
| 2.4 | 2.4; 2.8 | 18.6 | 22.6 |
| 1.2 | 1.2; 1.6 | 20.7 | 22.8 |
| The nightly 0.6 | 0.5; 1.5 | 21.7 | 24.2 |

Three steps would need 24.8. With nine processes on file systems of 1 GB, compaction after a step briefly added up to a third of the statements' bytes.
Its inputs stay until the next checkpoint, 5 s later, so that should not grow with the data.

The check had asked for twice the staged bytes as free space, and ignored that derived data takes half of the free space and gives it back. It would have refused the nightly load.

## The nightly rate

At the guaranteed rates, 600 million triples take 696 s to parse and 104 s to stage. The replicas merged a row in 190 ns on 201 machines, which is 68 s for the fullest node.
Their guarantee is now one core in place of half, so the sum is 868 s, or 690,000 triples/s. Two waits are outside the guarantee: up to 30 s for scattering, and the head start of the
read copies. That should take 10 to 20 s, but may last twice as long as staging and merging. The phases do not overlap, so an input of under 860,000 triples/s lowers the rate.
