"""Increments a counter in a read-then-write transaction. Usage: increment.py URL"""

import json
import sys
import time
import uuid
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import Request, urlopen

COUNTER = "<urn:example:counter> <urn:example:value>"


def read_counter(url: str) -> tuple[int, str]:
    """Returns the value and the snapshot at which it was read."""
    form = urlencode({"query": f"SELECT ?value {{ {COUNTER} ?value }}"})
    with urlopen(f"{url}/sparql", form.encode()) as response:
        row = json.load(response)["results"]["bindings"][0]
        return int(row["value"]["value"]), response.headers["Nunatak-Snapshot"]


def commit_update(url: str, update: str, snapshot: str) -> bool:
    """Returns False after a conflict. All attempts share one key, so at most one commits."""
    form = urlencode({"update": update, "snapshot": snapshot})
    request = Request(f"{url}/update", form.encode(), {"Idempotency-Key": str(uuid.uuid4())})
    for _ in range(10):
        try:
            with urlopen(request):
                return True
        except HTTPError as error:
            if error.code == 409:
                return False
            if error.code not in (503, 504):
                raise
        except OSError:
            pass  # The connection was lost, so the outcome is unknown.
        time.sleep(1)
    raise TimeoutError("the outcome of the update is unknown")


def increment_counter(url: str) -> int:
    while True:
        value, snapshot = read_counter(url)
        update = f"DELETE DATA {{ {COUNTER} {value} }}; INSERT DATA {{ {COUNTER} {value + 1} }}"
        if commit_update(url, update, snapshot):
            return value + 1


if __name__ == "__main__":
    print(increment_counter(sys.argv[1]))
