"""Generates lists of commits, and reads and undos of commits that only the archive still has."""

import time
from bisect import bisect_left
from datetime import datetime, timezone
from urllib.parse import quote

from client import add_parameter, format_graph_parameter
from data_client import DOCUMENT_GRAPHS, GRAPHS, PREDICATES, DataClient
from model import ALL_GRAPHS
from record import ADMIN_USER, RESTRICTED_USERS, ArchivedChangeRead, ArchivedUndo, CommitRead

TIMEOUT_SECONDS = 20


class ArchiveClient(DataClient):
    """All commits that it uses follow the start of the archive."""

    def use_history(self) -> None:
        commits = self.shared.acknowledged_commits
        expired_count = bisect_left(commits, (time.monotonic() - 1.2 * self.settings.retention, 0))
        if not commits:
            return
        index = self.random.randrange(expired_count or len(commits))
        commit_time, timestamp = commits[index]
        kind = self.random.choice(["undo", "changes", "commits", "commits"])
        if kind == "undo":
            path = f"/undo?commit={timestamp}"
            exchange = self.http.send_request("POST", path, timeout_seconds=TIMEOUT_SECONDS)
            self.record_request(ArchivedUndo(exchange, timestamp))
            return
        subject = self.choose_subject() if self.draw_chance(0.5) else None
        predicate = self.random.choice(PREDICATES) if self.draw_chance(0.3) else None
        graph = self.random.choice(DOCUMENT_GRAPHS + GRAPHS + [ALL_GRAPHS] * 6)
        if kind == "changes" and graph == ALL_GRAPHS and not predicate:
            subject = self.choose_subject()
        later_index = index + self.random.choice([0, 5, 200, len(commits)])
        through = max(timestamp, commits[later_index][1]) if later_index < len(commits) else None
        after: int | str = timestamp - 1
        if kind == "commits" and through is None and self.draw_chance(0.5):
            seconds = commit_time + time.time() - time.monotonic()
            text = datetime.fromtimestamp(seconds, timezone.utc).isoformat("T", "milliseconds")
            after = text.replace("+00:00", "Z")
        path = add_parameter(f"/{kind}?after={after}", "snapshot", through)
        path = add_parameter(path, "subject", subject and quote(subject[1:-1]))
        path = add_parameter(path, "predicate", predicate and quote(predicate[1:-1]))
        path += "" if graph == ALL_GRAPHS else f"&{format_graph_parameter(graph)}"
        if kind == "changes":
            exchange = self.http.send_request("GET", path, timeout_seconds=TIMEOUT_SECONDS)
            self.record_request(
                ArchivedChangeRead(exchange, through, after, subject, predicate, graph, False)
            )
            return
        user = self.random.choice([None, None, ADMIN_USER, *RESTRICTED_USERS])
        limit = self.random.choice([1, 10, 10_000])
        path = add_parameter(f"{path}&limit={limit}", "user", user)
        exchange = self.http.send_request("GET", path, timeout_seconds=TIMEOUT_SECONDS)
        self.record_request(
            CommitRead(exchange, through, after, subject, predicate, graph, user, limit)
        )
