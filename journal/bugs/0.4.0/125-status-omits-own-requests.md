# 125. `/status` omitted a user's own requests on a busy node

**Found by** an independent tester who followed up earlier leads (a model), on real processes.

**Symptom.** Behind 60 uploads of another user, a user's request was not listed, and so could not be cancelled.

**Cause.** Each node kept its 50 oldest requests before the list was filtered by user.

**Fix.** The limit applies per user, for requests and for uploads. That needs no new message.

**Cost.** With many busy users the status is larger. The node's limit of concurrent requests bounds it.

**Test.** `RevocationTest.listsTheOwnRequestBehindManyOlderOnesOfAnotherUser`.
