# `EXISTS` does not substitute into a subquery inside `SERVICE` (open)

Found by an independent tester of the fixes of `EXISTS` (a model); 0.2.0 has it too. The result differs from that of the same pattern without `SERVICE`. No fix has been tried.

## Cause

`ServiceSubstitution` opens no group for `{ SELECT`, so the values go to the enclosing group, outside a `MINUS` or `OPTIONAL` whose operand the subquery is.
It also substitutes nothing inside a subquery, whereas the local evaluation substitutes the projected variables.

## Test

`tests/known-issues/test_service_subquery_in_exists.py`, an expected failure.
