#!/usr/bin/env python3
"""Runs nights of a load and a replacement, each followed by a day of commits and queries.

Usage: nights.py TRIPLES NEW_WORK_DIRECTORY [NIGHT_COUNT [SERVER_OPTION...]]

Starts one node and prints what it costs after each night. Every answer is checked. Linux only.
SERVER_PROGRAM names the launcher of another build, and PORT the node's port.
"""

import itertools
import json
import os
import re
import subprocess
import sys
import threading
import time
import urllib.parse
import urllib.request
from contextlib import suppress
from pathlib import Path

PROGRAM = os.environ.get("SERVER_PROGRAM", str(Path(__file__).parents[1] / "dist/bin/nunatak"))
PORT = os.environ.get("PORT", "7070")
ENDPOINT = f"http://127.0.0.1:{PORT}"
ONTOLOGY = "urn:nights:ontology"
RETENTION_SECONDS = 2
QUERY_SECONDS = 2
QUERIES_PER_SECOND = 1000


class DiskSampler(threading.Thread):
    """Tracks the largest size of a directory."""

    def __init__(self, directory: Path) -> None:
        super().__init__(daemon=True)
        self.directory = directory
        self.peak_bytes = 0

    def run(self) -> None:
        while True:
            byte_count = sum_file_sizes(self.directory, "**/*")
            self.peak_bytes = max(self.peak_bytes, byte_count)
            time.sleep(0.2)


def commit_continuously() -> None:
    """Keeps the store from compacting as an idle one, which a cluster in use never is."""
    with suppress(OSError):
        for number in itertools.count():
            update = f"INSERT DATA {{ GRAPH <urn:nights:log> {{ <urn:a> <urn:b> {number} }} }}"
            body = urllib.parse.urlencode({"update": update}).encode()
            urllib.request.urlopen(f"{ENDPOINT}/update", body).close()
            time.sleep(1)


def sum_file_sizes(directory: Path, pattern: str) -> int:
    byte_count = 0
    for path in directory.glob(pattern):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_blocks * 512
    return byte_count


def run_command(arguments: str, input_bytes: bytes | None = None) -> bytes:
    result = subprocess.run(
        [PROGRAM, *arguments.split()],
        input=input_bytes,
        capture_output=True,
        env={**os.environ, "NUNATAK_ENDPOINT": ENDPOINT},
    )
    if result.returncode != 0:
        sys.exit(f"'{arguments}' failed: {(result.stdout + result.stderr).decode()[-2000:]}")
    return result.stdout


def read_metric(name_pattern: str) -> float:
    with urllib.request.urlopen(f"{ENDPOINT}/metrics") as response:
        text = response.read().decode()
    return sum(map(float, re.findall(rf"^{name_pattern} (\S+)$", text, re.MULTILINE)))


def count_solutions(pattern: str) -> int:
    query = urllib.parse.urlencode({"query": f"SELECT (COUNT(*) AS ?count) {{ {pattern} }}"})
    with urllib.request.urlopen(f"{ENDPOINT}/sparql?{query}") as response:
        return int(json.load(response)["results"]["bindings"][0]["count"]["value"])


def read_query_cpu_nanos(process_id: int) -> dict[str, int]:
    """Returns the CPU time of each thread that serves short queries."""
    nanos_by_thread = {}
    for task in Path(f"/proc/{process_id}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            if (task / "comm").read_text().startswith(("ForkJoinPool", "vert.x", "interactive")):
                nanos_by_thread[task.name] = int((task / "schedstat").read_text().split()[0])
    return nanos_by_thread


def measure_live_heap_bytes(process_id: int) -> int:
    jcmd = Path(f"/proc/{process_id}/exe").resolve().with_name("jcmd")
    return int(subprocess.check_output([jcmd, str(process_id), "GC.class_histogram"]).split()[-1])


def replace_ontology(class_count: int, night: int) -> None:
    """Each class has one blank node, and a hundredth of them differ from the original."""
    lines = []
    for index in range(class_count):
        target = "changed" if index % 100 == night % 100 else index // 2
        lines.append(f"<urn:class:{index}> <urn:restriction> _:b{index} .\n")
        lines.append(f"_:b{index} <urn:target> <urn:class:{target}> .\n")
    run_command(f"load --replace --graph {ONTOLOGY} --format ntriples -", "".join(lines).encode())
    for pattern, expected_count in (
        ("?s ?p ?o", len(lines)),
        ("?s <urn:restriction>/<urn:target> <urn:class:changed>", class_count // 100),
    ):
        count = count_solutions(f"GRAPH <{ONTOLOGY}> {{ {pattern} }}")
        if count != expected_count:
            sys.exit(f"'{pattern}' has {count} solutions, expected {expected_count}")


def run_nights(triple_count: int, night_count: int, directory: Path, process_id: int) -> None:
    sampler = DiskSampler(directory)
    sampler.start()
    threading.Thread(target=commit_continuously, daemon=True).start()
    bench = f"bench --query-url {ENDPOINT}/sparql --update-url {ENDPOINT}/update --warmup 0"
    bench += " --mix fixed"
    class_count = max(1, triple_count // 40_000) * 100
    previous_live_count, previous_row_count = 0, 0.0
    print("night triples statement_B/triple lexicon_B/triple peak_MB rewritten/added", end=" ")
    print("depth heap_MB query_us")
    for night in range(night_count + 1):
        sampler.peak_bytes = 0
        options = f"--triples {triple_count}" + (f" --night {night}" if night else "")
        run_command("load --no-spool --format ntriples -", run_command(f"generate {options}"))
        replace_ontology(class_count, night)
        run_command(f"{bench} --streams commits --duration 1 --commit-rate 1000")
        time.sleep(RETENTION_SECONDS)
        start_nanos = read_query_cpu_nanos(process_id)
        run_command(
            f"{bench} --streams interactive --seed 1 --query-clients 20"
            f" --duration {QUERY_SECONDS} --query-rate {QUERIES_PER_SECOND}"
        )
        query_nanos = sum(
            nanos - start_nanos.get(thread, 0)
            for thread, nanos in read_query_cpu_nanos(process_id).items()
        )
        live_count = count_solutions("?s ?p ?o")
        row_count = read_metric(r"nunatak_store_compacted_rows\w*")
        print(
            night,
            live_count,
            f"{read_metric('nunatak_store_(?:current|history)_bytes') / live_count:.1f}",
            f"{sum_file_sizes(directory, '*/lexicon/*') / live_count:.1f}",
            f"{sampler.peak_bytes / 1e6:.0f}",
            f"{(row_count - previous_row_count) / (3 * (live_count - previous_live_count)):.1f}",
            f"{read_metric('nunatak_store_depth'):.1f}",
            f"{measure_live_heap_bytes(process_id) / 1e6:.0f}" if night % 5 == 0 else "-",
            f"{query_nanos / 1e3 / (QUERY_SECONDS * QUERIES_PER_SECOND):.0f}",
            flush=True,
        )
        previous_live_count, previous_row_count = live_count, row_count
    run_command("check")


def run_benchmark() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    work_directory = Path(sys.argv[2])
    work_directory.mkdir()
    data_directory = work_directory / "node"
    options = f"--port {PORT} --memory 2g --retention {RETENTION_SECONDS}s --text-index=false"
    command = [PROGRAM, "server", "--data-dir", str(data_directory), *options.split()]
    with (
        (work_directory / "node.log").open("w") as log,
        subprocess.Popen(command + sys.argv[4:], stdout=log, stderr=log) as server,
    ):
        try:
            while server.poll() is None:
                with suppress(OSError), urllib.request.urlopen(f"{ENDPOINT}/health"):
                    break
                time.sleep(0.2)
            night_count = int(sys.argv[3]) if len(sys.argv) > 3 else 30
            run_nights(int(sys.argv[1]), night_count, data_directory, server.pid)
        finally:
            server.terminate()


if __name__ == "__main__":
    run_benchmark()
