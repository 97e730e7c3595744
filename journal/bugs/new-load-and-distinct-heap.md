# Concurrent LOADs and wide DISTINCT sets ended a node

**Found by** two independent testers, of loads and of queries (models). Both scenarios ended a node with status 3.

| Requests | Cause | Fix | Test that failed without it |
|---|---|---|---|
| 60 concurrent `LOAD`s of 3 MB, with `--memory 256m` | Only uploads reserved the memory of their parser | Both reserve `ParserMemory`. The `LOAD`s of one request share it | `RemoteAccessTest.loadsOfOneRequestReserveOneParser` |
| Four `DISTINCT` queries of 9,000 variables and 6,000 rows, with `800m` | To partition a set, `DistinctRows` copied its first 2,048 rows to the heap without a reservation: 147 MB | A set of more than 64 columns stays in one table, which spills | `DistinctRowsTest` |

Moving the rows in parts would not have sufficed, because the buffers of the partitions also hold up to 256 rows each without a reservation.

**Cost.** Concurrent `LOAD`s get 503 as uploads do. The threads of a query add to a set of more than 64 columns under one lock.
The reservation of a `LOAD` follows the downloaded size, so it is low for a small compressed file.
