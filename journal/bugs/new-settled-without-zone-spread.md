# New bug: `/health?settled` is 200 while a whole zone holds no replica

**Found by** an independent tester of the core (a model).

**How it showed.** A zone returned after its replicas had been rebuilt in the other two, while a load was staging. The cluster
was settled, and stopping the next zone took the majority from half of the ranges.

**Cause.** No voter moves while a load is staging, and the status counted voters without their zones.

**Fix.** The cluster is not settled while a voter of any range could move to a zone that has at least two fewer.

**Cost.** It also stays unsettled while the nodes of such a zone lack the disk space for those ranges.

**Test.** `SettledStatusTest.isNotSettledWhileAZoneLacksItsReplicas` fails without the fix. The tester's scenario failed
before it, and passes now, as does its control.
