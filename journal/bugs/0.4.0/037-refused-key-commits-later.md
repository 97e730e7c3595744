# 37. A keyed retry got a final 400 or 410, and the first attempt then committed

**Found by** an independent tester of commits (a model), on real processes.

**Symptom.** The first attempt of a `MOVE`, a `LOAD` or an update with `snapshot=` waited on a paused node. Its retry was refused on another node, and the first attempt committed afterwards.

**Cause.** A refusal only looked the key up. Unlike a 409 or a 422, it logged nothing.

**Fix.** `RefusalHandler` logs an `Abort` with the code of the refusal (`Refusal`, cluster version 5), and answers with the outcome that the leader reports. Before the upgrade is finalized the
record has no code, so a later retry gets the message with 409, which is final too.

- A syntax error is the same in every attempt, and still leaves the key unused.
- An upload can exceed a limit before its body is read. Its record has no digest and matches every request with the key; reading gigabytes to refuse them was the alternative.
  A first version did that for 410 too, which made another request with the key get 503 forever.
- A collected snapshot that the node chose itself gives 503, since a retry opens another one.

**Cost.** One trip through the log per refused keyed write. A corrected request needs a new key.

**Test.** `UpdateOutcomeTest`.
