# One state machine for a commit

## Problem

The leader's answers were interpreted in three places: `TransactionService.RunningCommit`, and twice in `CommitAttempt`, which had five volatile fields and setters that had to precede the first submission.
The filter of terms added a ninth answer. The order of the steps could be tested only in whole simulated clusters.

## Design

| Class | Job |
|---|---|
| `CommitMachine` | Takes an event and returns the next action, without I/O. It refuses an event that does not follow its action |
| `CommitDriver` | Performs one action at a time |
| `RecordSource` | The two kinds of records: a transaction resolves its terms, a load may rebase itself |
| `CommitAttempt` | The transaction ID, its submissions and its outcome |

`commit-scenarios.txt` has the scenarios as lines of an event and the expected action. They run in a second.

The code did not shrink, as a review had expected: naming each action and event costs what the merged branches save. One behaviour changed: a validation no longer looks up the terms again if none was new.

`ConflictRetry` stays outside. It repeats the evaluation of an update, of which each commit is one step, and `LeaderClient` still repeats a submission that has no answer.
`Submission` still has one shape for commits, references to staged terms and publications; splitting it needs a new message.
