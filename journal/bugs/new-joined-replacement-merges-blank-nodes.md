# A joined replacement merged blank nodes and lost statements

## Symptom

Two loaders with `--replace-named-graphs` reported 33,468 statements, and the graphs then had 22,849.

## Cause

Each loader matched its own input against all stored blank nodes of its graphs, so both could take the same one. Separate graphs did not help if they shared nodes, as after `COPY`.

## Fix

The group names the first replacing shard, and only that one matches. The blank nodes of the others are replaced. Keeping them too would need all loaders' statements with blank nodes in one session, which was not built.
