# Bug 79: `node decommission` never returns, or fails after it has removed a node

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With factor 1, one of three nodes never left. With a dead node among those that remain, the command waited forever. With two nodes
as arguments, it failed after the first had been accepted.

**Cause.** A leaving log voter stayed until three others existed. The leader counted every `ACTIVE` member as remaining. The command sent one request per node.

**Fix.** A decommissioning node without ranges stops voting even if nobody replaces it. The leader does not count a node that has been down for
`repair-delay`, and checks all nodes of a command in one request. A node can also fail later, so the command exits with an error once the move has been
blocked for a minute by too few reachable nodes or by a range without a reachable replica. The decommission itself stays in force; nothing cancels one.

**Test.** All four cases of `DecommissionTest` failed without the fixes. `NodeCommandTest` covers the reasons for a blocked move, but not the minute's wait.

**Scenario.** `operator-decommission-third-node`, `-counts-dead-node` and `-partly-refused` failed on 0.2.0. They pass, with their controls.

**Two more cases.** An independent tester of the operator's tools (a model) showed that the command still waited for good if a remaining node
lacked disk space. It now also fails after a minute in which a replica has to move and none is being copied, and names the fullest node. The tester also
read that a repeated command could pick the replacement that had taken a dead node's address. An address now names the node that is already leaving it.
Both cases of `NodeCommandTest` failed before the fix, and the tester's scenario passes.
