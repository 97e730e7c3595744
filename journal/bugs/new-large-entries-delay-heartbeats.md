# A long literal ended the leadership on a slow link

**Found by** the first independent testers, from reading the code (models).

**How it showed.** With one of three nodes down and 40 Mbit/s between the others, each upload of a literal of 12 MB made the leader step down.

**Cause.** While a replica is down, terms travel in the log. The entry shared its connection with the heartbeats, which waited behind it.

**Fix.** An entry above 1 MiB goes alone, as a call on the bulk connection, and is not repeated while that call is pending.
That was not enough: the leader still stepped down in two of three runs. Streams of the log use the heartbeats' connection too, and a replica asks another voter
after 120 ms. A stream now answers `BulkRequired` instead of a part above 2 MiB, and the subscriber waits for one transfer on the bulk connection. Three runs then kept their leader.

**Cost.** A round trip before and after each large entry, and one more for its subscribers.

**Not changed.** A member that bypasses a failed relay still fetches large entries on the control connection.

**Tests.** `LargeEntryTest` and `LongTermDeliveryTest` failed without the fix.
