# Bug 57: concurrent DESCRIBE queries end a node

**Found by** an independent tester of guards (a model).

**How it showed.** Sixteen clients described a class of 1,600,000 members, and a node with `--memory 1g` exited with `OutOfMemoryError`.

**Cause.** The set of described resources and their queue were plain heap objects of about 48 MB per query, in no account.

**Fix.** Both are now one `RowTable` in query memory, which keeps its rows in the order of insertion and spills.

**Cost.** None known.

**Test.** `DescriberTest`. It uses the new constructor, so it was not run on the old code. The scenario failed on 0.2.0 and passes.
