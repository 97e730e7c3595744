"""Imitates contended hosts: pauses processes at random, until standard input is closed.

Usage: pause_nodes.py PROCESS_ID:PAUSED_FRACTION:MEAN_PAUSE_MILLIS...
"""

import contextlib
import os
import random
import signal
import sys
import threading


def pause_process(specification: str, stop_event: threading.Event) -> None:
    process_id, paused_fraction, mean_pause_millis = map(float, specification.split(":"))
    pause_rate = 1000 / mean_pause_millis
    run_rate = pause_rate * paused_fraction / (1 - paused_fraction)
    with contextlib.suppress(ProcessLookupError):
        while not stop_event.wait(random.expovariate(run_rate)):
            os.kill(int(process_id), signal.SIGSTOP)
            stop_event.wait(random.expovariate(pause_rate))
            os.kill(int(process_id), signal.SIGCONT)


def main() -> None:
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for specification in sys.argv[1:]:
        threading.Thread(target=pause_process, args=(specification, stop_event)).start()
    try:
        sys.stdin.read()
    finally:
        stop_event.set()


if __name__ == "__main__":
    main()
