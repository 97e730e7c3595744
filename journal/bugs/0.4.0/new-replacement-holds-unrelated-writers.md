# A replacement of over 1,024 graphs held back the writers of all graphs

**Found by.** An independent tester of loads (a model).

**How it showed.** During the second attempt at replacing 1,100 graphs, writes to another graph stopped for 7 s.

**Cause.** The reservation was a scope, which becomes a wildcard above 1,024 patterns.

**Fix.** It names the graphs exactly, up to 16,384, and never widens.

**Cost.** The writers of further replaced graphs do not wait, so they can still make the load fail.

**Test.** `GraphReservationTest`.
