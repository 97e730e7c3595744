# A file that grew after it was read did not fail the load

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** `load --replace` began while its file was still being written. It exited with 0 and retracted 200,000 statements, although the file was complete seconds before the load ended.

**Cause.** The size and the modification time were compared when the stream ended. The loader reads up to 256 MiB ahead of the nodes, so that covered a fraction of the load.

**Fix.** The loader compares them again for all files before it reports its staged data. From that report on, any node may commit the load without the loader, so no later check could prevent the commit.

**Cost.** One more `stat` for each file.

**Test.** `InputFaultTest.failsIfAFileGrowsAfterItWasRead`.
