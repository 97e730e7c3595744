# Bug 48: After a start from copies, a time named another snapshot

**Found by** an independent tester of membership, recovery and clocks (a model).

**How it showed.** Two of three directories were put back from copies. If the third node led first, a time that had named a lost commit's snapshot named an earlier one.

**Cause.** A leader abandoned the times of the outage only if its own log was unverified.

**Fix.** It also does so if a voter that it polled at its start was unverified. Cluster version 5 adds to the status whether the voter has been so since it last heard a serving leader, which covers a voter that was verified just before the poll.
We considered requiring that the copies are a majority. A leader can finish its poll without hearing all of them, so one suffices.

**Cost.** If one voter's log was copied or damaged during a full stop, the times of that stop get 400.

**Test.** `RestartedTimelineTest.refusesTheTimesThatCopiesOfTheOtherVotersAbandon` failed without the fix, for one of its six seeds. The scenario `members-j7-time-names-another-snapshot` failed on 0.4.0, and passes with its control.
