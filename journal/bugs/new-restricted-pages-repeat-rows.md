# A restricted user's pages repeated and omitted rows

## Symptom

A restricted user's `LIMIT` and `OFFSET` select from [one total order](../term-order.md). With `ORDER BY ?n` over `?s :n ?n OPTIONAL { ?s :v ?x }` and ties in `?n`, three consecutive pages
returned the same row. Random queries found it, by comparing each page with the whole result. No hidden data affected the pages.

## Cause

`LimitPushdown` selects the first rows before an `OPTIONAL` that binds no sort key. It was given only the keys of `ORDER BY`, and not the projected variables that break their ties.
So the early selection and the final one had different orders.

## Fix

It now gets all keys. A restricted user's query that projects an optional variable therefore evaluates the `OPTIONAL` before its limit, for the rows that `SortCutoff` keeps.
Keeping the early selection would need an operator that also passes on all ties of its last row, which was not built. `RestrictedOrderTest` has the three pages.
