# Bug 129: A healthy start logged an error that advised `recover`

**Found by** three independent testers (models).

**How it showed.** A node that was becoming a log voter logged that no voter had a committed entry, with the voters `[]`. The cluster settled by itself.

**Cause.** The node's own replica was ahead of its empty log. `WitnessPoll` reported that after 2 s, whether or not any voter had answered.

**Fix.** It logs the error only if the node is among the voters that it knows from its log or from their statuses, a majority of them has answered, and each that answers has been asked for that entry. The message names those voters.
The first fix lacked the last condition, and a tester (a model) got the advice from a restarted voter with a round trip of 2.4 s, between the two rounds. There is no cost.

**Test.** `test_needless_recovery_advice` failed without the fix.
