# A job confirmed a manifest that was never synced

**Found by.** An independent tester of crashes during jobs (a model).

**How it showed.** A node was killed between the link of a manifest and the sync of its directory. It then reported success, and a power loss removed the backup.

**Cause.** An attempt that found an object of an earlier one used it without making it durable.

**Fix.** `ObjectFormat.adoptValue` syncs the directories of each plan, index, result and manifest that it adopts, and `createObject` does so for an existing object. The contents were synced before the link.

**Cost.** Up to two syncs for each adopted object.

**Test.** `DirectoryStoreTest.syncsAnObjectThatAnAttemptAdopts` failed without the call. It shows only the call; the scenario, with a copy of a loop device, shows the durability.
