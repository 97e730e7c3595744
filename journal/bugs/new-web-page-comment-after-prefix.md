# The web page sent an update as a query if a comment followed `PREFIX`

**Found by** an independent tester of clients (a model). The update got a syntax error and was not applied.

**Cause.** The pattern that skips the prologue allowed only white space between `PREFIX` and its name. It also failed on a comment with U+2028, which `.` does not match in JavaScript.

**Fix.** The pattern allows comments there, and ends them only at CR or LF. No cost.

**Test.** `WebPageTest.hintsAtAnEmptyStoreAndReportsAnUpdate` has both cases, and failed without the fix.
