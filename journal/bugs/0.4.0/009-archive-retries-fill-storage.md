# The retries of an archive filled its storage

**Found by.** An independent tester of backups (a model).

**How it showed.** While one node lacked its mount, the others stored all unarchived changes again each second, and filled 300 MiB in 20 s.

**Cause.** Each attempt chose a new window, started all tasks again beside the running ones, and gave every object a random name.

**Options.** Reusing finished tasks alone would still leak the objects of a task that keeps failing halfway. Moving the tasks to other nodes is unsafe; see [bug 7](007-job-outside-mount.md).

**Fix.** A failed round keeps its window and its tasks. `TaskDispatcher` reuses the results and running calls of earlier attempts, for all kinds of job. A data object is named by a hash of its task and its frames, so a repeated task stores nothing twice. The retry delay grows from 1 to 10 s, and `problem` has the latest reason. In the scenario the storage held 7 MiB after 60 s of outage, and 23 MiB at the end.

**Cost.** A job resumes up to 10 s after a long outage. A new owner chooses a new window, so each takeover may leave one unused copy.

**Test.** `SharedStorageJobTest.theRetriesOfAnArchiveStoreItsChangesOnce` and `JobServiceTest.aRetryReusesFinishedAndRunningTasksAndShowsTheCurrentProblem` failed without the reuse, and `FrameWriterTest` with random names.
