# A pause and a failover backdated commits under one wrong clock

**Found by** an independent tester of clocks and exports (a model). Release 0.4.0 has it.

**How it showed.** One of three clocks was 60 s behind. Both followers paused for 10 s, and the leader died. The new leader's time was 10 s behind, so a read by time included a commit from 4 s later.

**Cause.** The followers read the announcements that had waited in their sockets. `ClockReference` checked for a delay only while its reading was younger than 5 s.

**Fix.** An expired reading rejects them too. That alone would reject a true step back forever, so an earlier time counts once the announcements have kept to it for 5 s. A backlog arrives at once, and cannot.
A proof of freshness in the message was not chosen, since it would need cluster version 5.

The new leader then has only an expired reading, and its time would be unknown. It uses that reading if the other voter's clock agrees with it, or if its own does and the other shows a time before the reading was taken.
Its own clock alone is no evidence: both clocks of a machine can jump ahead or be suspended together.

**Cost.** If the other voter's clock is ahead, or behind by less than the pause, the time is unknown until a third voter answers. A process that has no reading yet still accepts its first announcement unchecked.

**Tests.** Both cases of `CommitHistoryTest.anAnnouncementFromBeforeAPauseDoesNotSetBackTheTime` failed without the fix. `ClockReferenceTest` covers the rules.
