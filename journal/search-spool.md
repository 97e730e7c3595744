# A spool for searches of computed strings

## Problem

`?t bif:contains` in `MINUS` or a subquery must know the strings that the other operand computes. It read them from a copy of that operand.
The copy had to be repeatable, and doubled with each earlier search, so it was pruned. Pruning lost limits and selective joins. Five known issues had this cause.

## Design

`Spool` evaluates the operand once, or once for each combination of the values that an `EXISTS` substitutes. The original and the search both read its rows.
The algebra stays a tree: only the defining scan has the pattern as its child, so traversals and plans are linear in the query.

Both scans count as sensitive to the outer variables. If the outer row leaves one unbound and the spool binds it, the two scans could see different keys. The planner already gives such rows a plan of their own, which prevents that.

## Options

| Option | Verdict |
|---|---|
| Always a spool | Built first. Each computed string is then tested, at 1.6 µs, where a copy uses the text index, and the query has no stages. A `MINUS` over 500,000 labels took 1.0 s instead of 0.5 s |
| A plain copy if it is repeatable, outside `EXISTS` and without searches; else a spool | Chosen. The pruning and its proofs are deleted |
| Evaluate the searching operand for each row | No sharing, but a search in an `OPTIONAL` would get other solutions than it has today |

Three consecutive `MINUS` over those labels took 4.2 s with three spools, and 0.5 s with pruned copies (one node with two cores, on a busy machine). The last two still have spools.

## What remains

- A spool has no stages and keeps all its columns. Dividing it by its key would need a stage whose output two later stages read.
- If both sides of a join compute and search a variable, and one also reads it, the query still gets 400: each side's candidates would let the two searches match a string that no solution computes for them.
