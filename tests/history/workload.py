"""The threads of one client process."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from admin_client import AdminClient
from archive_client import ArchiveClient
from client import Client, SharedState
from data_client import DataClient
from held_client import HeldClient
from record import Request, Settings, Write


def repeat_action(client: Client, action: Callable[[], None], mean_pause_seconds: float) -> None:
    while True:
        pause_seconds = client.random.uniform(0, 2 * mean_pause_seconds)
        if time.monotonic() + pause_seconds > client.shared.deadline:
            return
        time.sleep(pause_seconds)
        client.send_late_retries()
        action()


def create_mixed_action(client: DataClient) -> Callable[[], None]:
    settings = client.settings
    weights = {
        action: settings.weights.get(action.__name__, weight)
        for action, weight, feature in client.list_actions()
        if feature in (None, *settings.features)
    }
    return lambda: client.random.choices(list(weights), list(weights.values()))[0]()


def run_clients(
    settings: Settings, process_index: int, setup_timestamp: int, deadline: float
) -> list[Write | Request]:
    shared = SharedState(settings, deadline, snapshots=[(time.monotonic(), setup_timestamp)])
    threads: list[tuple[Client, Callable[[], None], float]] = []

    def create_data_client() -> DataClient:
        return DataClient(shared, f"{process_index}-{len(threads)}")

    def create_admin_client() -> AdminClient:
        return AdminClient(shared, f"{process_index}-{len(threads)}", process_index)

    for _ in range(settings.thread_count):
        client = create_data_client()
        threads.append((client, create_mixed_action(client), settings.think_time))
    for feature, data_action in [
        ("large", DataClient.write_large),
        ("joined-loads", DataClient.write_joined_load),
    ]:
        if feature in settings.features:
            client = create_data_client()
            threads.append((client, partial(data_action, client), settings.large_interval))
    if "edited" in settings.features:
        client = create_data_client()
        threads.append((client, client.replace_edited_graph, 1))
    for feature, admin_action, pause_seconds in [
        ("roles", AdminClient.change_role, 1),
        ("roles", AdminClient.use_role, 0.03),
        ("bindings", AdminClient.change_binding, 1),
        ("bindings", AdminClient.use_binding, 0.03),
        ("jobs", AdminClient.run_job, 0.3),
    ]:
        if feature in settings.features:
            admin = create_admin_client()
            threads.append((admin, partial(admin_action, admin), pause_seconds))
    if "jobs" in settings.features:
        reader = ArchiveClient(shared, f"{process_index}-archive")
        threads.append((reader, reader.use_history, 0.1))
    if "held" in settings.features:
        holder = HeldClient(shared, f"{process_index}-held")
        threads.append((holder, holder.run_held_load, 1))
    with ThreadPoolExecutor(len(threads)) as executor:
        for future in [executor.submit(repeat_action, *thread) for thread in threads]:
            future.result()
    return shared.requests
