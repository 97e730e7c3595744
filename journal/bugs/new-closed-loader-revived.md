# A closed loader went on reporting to its group

Found by a chance failure of `LoadFaultTest.aNewLeaderTimesOutAShardThatDiedBeforeTheLoadBegan` on a busy machine: the surviving loader waited for a shard that had been closed.

## Cause

`GroupMember.close` ended the current reporter, but the response to a report that was under way could start a new one. Only a process that lives on after closing its load is affected.

## Fix

A closed member starts no reporter. The fault test is unchanged.

## Tests

`GroupMemberTest`.
