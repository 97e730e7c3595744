# The scrub does not see damage on the device under a cached page (open)

**Found by** the project's own records, and reproduced by an independent tester of the core (a model).

**How it shows.** A bit of a statement segment flips on the block device. The scrub reports it only after a remount.

**Cause.** `SegmentVerifier` and `LexiconVerifier` map their files, and so verify the page cache.

**Why it stays.** No fix was attempted. The tester suggests direct reads, and writing the file again from the intact cached pages.

**Test.** The expected failure `test_scrub_page_cache`.
