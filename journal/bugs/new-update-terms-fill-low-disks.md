# The terms of one update filled the disks of a majority

**Found by** a tester of the [check of free space](new-load-fills-low-disks.md) (a model), as a lead.

**How it showed.** Two of three nodes had 40 MiB free. A `PUT` of 58 MB ended both with status 70. So did an `INSERT` of 40,000 computed literals,
after an `INSERT DATA` of 3 MB and a `DELETE DATA` of absent statements had taken 17 MiB.

**Cause.** An update checked the free space only once it had over 50,000 statements. It interned its terms before that, also those of retractions, and terms are never deleted.

**Fix.** `TermAdmission` applies the check before terms are interned, once those of a request exceed 128 KiB. That is less than the first batch of a large document:
the refused uploads, `LOAD`s and updates of the scenario together took 32 KiB. For an update it looks the terms up and counts only new ones, so deletions still work.

**Not chosen.** With a threshold of some megabytes, each refused upload would leave that many terms, and a script that goes through many files would still fill the disk.
Refusing every add would turn the last 256 MiB into an outage of small commits.

**Cost.** While a majority is low on space, an upload with over 128 KiB of terms, including repeated ones, gets 413 after 5 s. So does an update with 128 to 256 KiB of new terms or more.
Otherwise each update adds to one counter.

**Limits.** Enough small commits still fill a disk.

**Test.** Three cases of `LowDiskSpaceTest` failed without the fix. The fourth shows that deletions pass.
