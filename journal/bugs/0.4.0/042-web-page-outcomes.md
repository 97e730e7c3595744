# The web page committed twice, misreported outcomes, and kept a user's text

**Found by.** An independent tester of the page in Chromium (a model).

**How it showed.** Nine sequences of reloads, windows and key presses: two commits for one intent, "Update committed" for a retry that changed nothing, outcomes of another text, links to the current
data, and an administrator's update in the editor of the next user.

**Cause.** The page deleted an idempotency key as soon as any window learned its outcome, and a window that promised a safe retry did not hold the key. An outcome did not know its request,
and was attached to an object that a change in another window replaced. Signing out reloaded one window and kept the storage.

**Fix.** The storage keeps the outcome with the key for a day, and a window that has not shown it asks before a new run. A tab holds the key that it shows. A retry first reads the current
snapshot, so it can say that the earlier run had committed. Signing out clears the storage and reloads all windows. It writes its marker before the deletions, because a window saves its tab again when it sees that deleted.

The report also had `PREFIX:<urn:> INSERT ...` sent as a query. Recognizing it was tried and undone: the node rejects it as an update too, since `PREFIX:` is one token.

**Cost.** Signing out deletes the saved queries, after a question. A retry takes one more request.

**Test.** `WebPageUpdateTest` and `WebPageUserTest.nothingOfAUserRemainsInAnyWindowAfterSigningOut`, in Chromium.
