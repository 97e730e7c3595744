# Recovery without a majority

With two disks of three gone, the third had all the data and no command could serve it.

| Option | Verdict |
|---|---|
| Online: a survivor asks the others and forces a voter set | One command, but it changes a running Raft member, needs every survivor to be able to start, and puts a route that loses data on every node |
| Force the voters on each survivor, and let Raft elect | Entries with equal term and position would differ, and ranges still lack their majorities |
| Export from one directory into a new cluster | Works only where one node has everything |
| Offline: reports, one deterministic plan, applied on each survivor | Chosen. CockroachDB's loss-of-quorum recovery has the same three steps |

The plan picks one source. Its log is continued with ordinary records, which drop the lost nodes from the
ranges and the members, so replicas need no special case. The other survivors get empty logs, and the usual
policies add voters and replicas again.

A replica can be ahead of every surviving log, since the lost majority alone can commit. So each replica is a
candidate history too, with a new log; that also covers the loss of all log voters. For each history and range, each
survivor is complete up to some position: before its first gap, or before the first later entry that needs staged data
that it lacks. The plan takes the history with the highest position at which every range has a replica, and replicas
that are further [are rewound](bugs/82-recover-refuses-zone.md).

The cluster ID changes, to a hash of the reports. With the old ID, lost voters that did return could elect a
leader whose heartbeats and appends the survivors would take for their own; a higher term does not prevent
that, because the old voters adopt it from the first rejection. The hash also keeps machines that were given
different reports from mixing.

Not built: rebuilding a lost range of one index order from the other orders. It would rarely help, because
the same nodes hold lexicon shards, which have no other copy.
