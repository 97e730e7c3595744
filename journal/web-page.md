# Completion, the resource view and the dashboard

## Completion

The editor completed only variables. Suggestions must come at each keystroke, from billions of statements and a million classes,
and only from the user's graphs. Only the last of these options was built; the others were judged from the code.

| Option | Verdict |
|---|---|
| `SELECT DISTINCT` from the page | Replicas skip runs only for users who may read all graphs, and a million classes are all decoded and filtered |
| A cached vocabulary | One copy per set of grants and snapshot, and stale after each commit |
| A bounded skip scan of POS, narrowed by the text index | No state, and correct at any snapshot. Incomplete for very unspecific text |

Six nodes in one process on a busy machine, replication factor 1, no read copies, 107 ranges, 2 million statements, a million classes (half of them numbered IRIs).
Each time is one curl call with its TLS handshake, after one equal call. Nothing larger was measured.

| Search | All graphs | A user with 11,640 readable statements |
|---|---|---|
| Predicates | 19-22 ms | 25-29 ms |
| Classes, five texts | 50-120 ms | 40-68 ms |
| Classes, no text | 59 ms | 213 ms |
| Namespaces | 80 ms | 271 ms |

Two first attempts failed:

- The text index returns all IDs of a template, so trailing digits select intervals of numbers. Ignoring the padding seemed harmless, but `GO_04`
  found nothing: the numbers 40,000 to 49,999 used up the limit before 400,000. The width now comes from the template's first IRI.
- The restricted user got 3 classes, because hidden ones filled the first 4,096. Adding candidates from a sample of the user's graphs gave 79.

No index order leads with graph and predicate. So a term is suggested to a restricted user once a readable statement with it has been read: the first of its run,
one of the next 2,048, or one from the sample. A complete answer would scan the hidden rows. Reading only the user's graphs would make omissions
independent of hidden data, but would miss most of a large vocabulary.

### Restricted users

Their search [later became complete](term-order.md): it fetched every hidden row and decoded every readable class. These changes were measured only together:

- Replicas skip the hidden rows. A small column is matched against the text first, and small graphs are read once, not once per column.
- The IDs of a template ascend like the suggestions, so the search leaves it after enough matches, and seeks to the next number that can match.
- Other IRIs have no such order. Over 65,536 readable matches give no suggestion from their column, namespaces included, which depends on nothing hidden.

Four nodes on four shared cores, replication factor 1, no copies, 15 million statements. Median ms of three requests, in two alternating runs on restarted nodes.

| Search; before → after | All graphs | 5.3 million readable statements, 1.2 million classes | 100,000 readable statements |
|---|---|---|---|
| Predicates | 32, 31 → 44, 35 | 860, 973 → 170, 137 | 90, 122 → 117, 83 |
| Predicates with two letters | 12, 12 → 22, 30 | 679, 723 → 46, 49 | 103, 93 → 45, 54 |
| Namespaces | 79, 83 → 161, 177 | 3,720, 3,749 → 555, 584 | 244, 277 → 35, 32 |
| Classes | 54, 57 → 98, 79 | 3,423, 3,130 → 465, 542 | 174, 190 → 24, 24 |
| Classes, a stem and five digits | 98, 104 → 112, 91 | 1,471, 1,607 → 126, 106 | 154, 280 → 23, 23 |
| Classes, two rare letters | 31, 45 → 32, 29 | 1,810, 1,942 → 687, 308 | 188, 211 → 23, 21 |
| Classes, only digits | 59, 91 → 83, 78 | 1,545, 1,984 → 3,168, 3,036 | 168, 179 → 23, 21 |

Only digits became slower, probably because each of the now smaller pages discards what its reader fetched ahead. The first searches of all graphs are also slower, probably because the other users' searches
no longer warm the nodes up. Neither cause was confirmed.

**This is not quick at any size.** Replicas still read the hidden rows of matching terms, and the last two searches still decode a whole vocabulary. A filter of graphs for each zone of POS would bound the first.
A cache of hidden terms that expires by time was rejected: a writer could tell from a missing suggestion that a hidden graph has the term.

## Resource view

SPARQL cannot name a stored blank node. Jena's `<_:label>` would have changed what queries and updates mean, so the view has a route, which runs a
plan with the term as its parameter. A larger limit replaces paging, because unsorted rows have no stable order and sorting a hub would read all its statements.

## Dashboard

- Interpolating in a bucket showed latencies that never occurred. The latest request of the bucket would be real, but not the quantile. The charts show the bucket.
- Reads/s was 0 under load, because only reads that can steer balancing are sampled. Sampling the others would cost every query, so the table now has each node's request rates, from existing counters.
- Rates use the node's time of sampling. The time of the response varies by the up to 2 s that counting the statements takes.

## Signing out

A form that keeps the token in the page would break download links and expose the token to scripts. The browser keeps the credentials instead.
A page cannot delete them, so it replaces them with ones that the node treats as absent. This was tested only in Chromium.
