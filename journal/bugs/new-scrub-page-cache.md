# The scrub did not see damage on the device under a cached page

**Found by** the project's own records, and reproduced by an independent tester of the core (a model).

**How it showed.** A bit of a statement segment flipped on the block device. The scrub reported it only after a remount.

**Cause.** `SegmentVerifier` and `LexiconVerifier` map their files, and so verified the page cache.

**Fix.** After the checksums have passed through the cache, `DeviceScrub` reads the same bytes with `O_DIRECT` and compares them. Where they differ, or the
device fails with EIO, it writes the cached bytes again, syncs and compares once more. Only then is the file damaged in the usual sense. That also saves an only copy.
Evicting the pages first was rejected: it discards the last intact copy, slows queries, and does not work on mapped pages.

**Cost.** A pass reads every file from the device, and one that is not cached twice. `PageCache` counts these reads as misses, so queries prefetch for half a second after each.
Java tells EIO from a refusal of direct I/O only by its message, so under a translated locale an unreadable sector is only a warning.

**Test.** `DeviceScrubTest`. The former expected failure `test_scrub_page_cache`, which flips a bit under a loop device, passed.
