# A healthy restore failed if one step was long

**Found by.** An independent tester of backups (a model).

**How it showed.** With `outage-timeout=3`, restores of 8 million statements failed with "no progress". At 12 billion, the default hour would not suffice for staging.

**Cause.** Only finished tasks and checkpoints were progress, and one task stages all rows of a node, within a fixed hour.

**Options.**

| Option | Verdict |
|---|---|
| All work restarts the timeout | A restore that always fails at its last object never ends: [bug 101](101-restore-never-times-out.md) |
| Only work beyond the best attempt does | After a node failure, a sort of hours would have to be repeated within one timeout |
| Limit the number of failed attempts | One restart of a node causes several |
| Repeated work postpones the timeout by up to three times its first duration | Chosen |

**Fix.** The owner samples the sorted and staged rows of each node, from cluster version 5 on, and stateful tasks have no timeout of their own. A restore of graphs counts its frames and rows. A publication counts while it runs, since it does not use the storage and has its own timeouts.

**Cost.** Four small requests a second to each node that sorts or stages. Not run at full size.

**Test.** `JobServiceTest.theRowsOfALongTaskAreProgress` failed without the samples.
