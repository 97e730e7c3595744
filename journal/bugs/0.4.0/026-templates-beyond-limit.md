# Templates beyond the limit cancelled other candidates

**Found by.** An independent tester of derived data (a model).

**How it showed.** With over 262,144 IRI templates and a lagging index, text filters lost boolean matches and `/completions` answered 500.

**Cause.** `ShardReader` computed ID intervals for templates that have no IDs. The interval of the newest templates then ended before its
start, and cancelled the next interval when the bounds were combined.

**Fix.** Such templates add no interval. The coordinator also drops reversed pairs, which a node of 0.4.0 can still send during an upgrade.

**Cost.** None.

**Test.** `TextIndexTest.templatesBeyondTheLimitHaveNoIds`.
