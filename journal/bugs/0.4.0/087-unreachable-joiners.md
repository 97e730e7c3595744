# Bug 87: Three added nodes behind a firewall stopped all writes

**Found by** an independent tester of membership, recovery and clocks (a model).

**How it showed.** Three empty nodes joined three healthy ones, whose calls to them a firewall rejected. Every update got 503, and `node decommission` never returned.

**Cause.** The leader admitted a node that it had never reached, and counted it toward the majority of all nodes. Without that majority it plans no removals.

**Fix.** The leader calls a new node at its advertised address before it admits it, and that node must answer. This also refuses an empty node that advertises a running member's address.
A decommissioned member without a range or a vote counts toward no majority, so a cluster that 0.4.0 left in this state, or whose new nodes die at once, can remove them. The command names a missing majority.

Not counting *any* member without ranges was the first idea. But the poll of a leader with a rolled-back log must hear members that were still empty in that log.

**Cost.** One round trip per join.

**Test.** Both cases of `UnreachableJoinerTest` failed without the fix. The scenario `members-unreachable-joiners-stop-writes` failed on 0.4.0, and passes with its control.
