#!/usr/bin/env python3
"""Sends random mixes of heavy requests to a cluster of your own, and checks that no node ends.

Usage: request_mixes.py BASE_PORT NODE_COUNT SECONDS BACKUP_ROOT [SEED [KIND...]]

The nodes must listen on 127.0.0.1 without credentials, have BACKUP_ROOT in `backup-roots`, and hold
a graph from `generate`. The requests write to them. Three users send each mix for 20 seconds. The
end prints, per kind of request, its statuses, its slowest 503, and how far it exceeded its timeout.
"""

import collections
import dataclasses
import http.client
import random
import struct
import sys
import threading
import time
from collections.abc import Callable
from urllib.parse import quote

HOST = "127.0.0.1"
USER_ADDRESSES = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
MIX_SECONDS = 20
PROBE_ATTEMPT_COUNT = 10
TIMEOUTS_SECONDS = [1, 3, 10]
PREFIXES = """PREFIX : <http://example.org/life/schema#> PREFIX dc: <http://purl.org/dc/terms/>
PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> PREFIX owl: <http://www.w3.org/2002/07/owl#>
PREFIX sh: <http://www.w3.org/ns/shacl#> PREFIX text: <http://jena.apache.org/text#>
"""
SETUP_UPDATE = f"""INSERT DATA {{
GRAPH <urn:ontology> {{
  :cites a owl:TransitiveProperty ; owl:inverseOf :citedBy ; rdfs:range :Work .
  :interactsWith a owl:SymmetricProperty, owl:TransitiveProperty ; rdfs:domain :Entity .
  :Paper rdfs:subClassOf :Work . :Activity rdfs:subClassOf :C0 .
  {" ".join(f":C{index} rdfs:subClassOf :C{index + 1} ." for index in range(300))} }}
GRAPH <urn:shapes> {{
  :PaperShape sh:targetClass :Paper ; sh:property [ sh:path [ sh:oneOrMorePath :cites ] ;
    sh:class :Review ], [ sh:path [ sh:inversePath :cites ] ; sh:maxCount 1 ] . }}
GRAPH <urn:bound-shapes> {{
  :ItemShape sh:targetSubjectsOf <urn:p> ; sh:property [ sh:path <urn:p> ; sh:maxCount 2 ] . }}
GRAPH <urn:long> {{ <urn:genome> <urn:bases> "{"ACGT" * 30_000}" }} }}"""
QUERIES = {
    "sort": "SELECT * { ?s ?p ?o } ORDER BY ?o ?s OFFSET 400000 LIMIT 10",
    "group": "SELECT ?s (GROUP_CONCAT(?o) AS ?all) { ?s ?p ?o } GROUP BY ?s",
    "join": "SELECT (COUNT(DISTINCT *) AS ?n) { ?a :cites ?b . ?c :cites ?b . ?c dc:creator ?d }",
    "search": "SELECT * { (?s ?score ?text) text:query 'cell OR tumor OR gene*' } ORDER BY ?score",
    "search-join": "SELECT * { (?s ?score) text:query (dc:title 'cancer' 5000) . ?s ?p ?o }",
    "deep-regex": "ASK { GRAPH <urn:long> { ?s <urn:bases> ?o FILTER REGEX(?o, '^(A|C|G|T)+$') } }",
    "long-terms": "SELECT (UCASE(?o) AS ?text) { GRAPH <urn:long> { ?s ?p ?o } } ORDER BY ?o",
}
INFERENCE_QUERIES = {
    "inferred-types": "SELECT ?type (COUNT(*) AS ?n) { ?s a ?type } GROUP BY ?type",
    "inferred-closure": "SELECT (COUNT(*) AS ?n) { ?s :interactsWith ?o }",
    "inferred-graph": "CONSTRUCT WHERE { ?s ?p ?o }",
}


@dataclasses.dataclass(frozen=True)
class Request:
    method: str
    target: str
    media_type: str = ""
    body: str = ""


@dataclasses.dataclass
class Outcomes:
    statuses: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    refusal_seconds: list[float] = dataclasses.field(default_factory=list)
    overrun_seconds: float = 0


def create_query(text: str, parameters: str = "") -> Request:
    return Request("POST", "/sparql?" + parameters, "application/sparql-query", PREFIXES + text)


def create_update(text: str) -> Request:
    return Request("POST", "/update?", "application/sparql-update", PREFIXES + text)


def create_lines(line_count: int, prefix: str = "", graph: str = "") -> str:
    value = random.randrange(4)
    return "".join(
        f'{prefix}<urn:s{index}> <urn:p> "text {index} {value}" {graph} .\n'
        for index in range(line_count)
    )


def create_upload(graph: str, media_type: str, body: str) -> Request:
    return Request("POST", f"/data?graph={graph}", media_type, body)


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for value in data:
        checksum ^= value
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def create_empty_base() -> str:
    """Returns the body with which `nunatak backup` requests a first backup."""
    header = struct.pack(">II", compute_crc32c(b"backup-objects"), 1)
    return (header + struct.pack(">IH", compute_crc32c(header), 0)).decode("latin-1")


class Driver:
    def __init__(self, ports: list[int], backup_root: str) -> None:
        self.ports, self.backup_root = ports, backup_root
        self.commit_timestamps = collections.deque(["1"], maxlen=20)
        self.outcomes: dict[str, Outcomes] = collections.defaultdict(Outcomes)

    def create_job(self, kind: str) -> Request:
        location = quote(f"{self.backup_root}/{kind}{time.time_ns()}")
        return Request("POST", f"/jobs/{kind}?location={location}")

    def list_factories(self) -> dict[str, Callable[[], Request]]:
        json_ld = "[" + ",".join(f'{{"@id":"urn:s{i}","urn:p":{i}}}' for i in range(15_000)) + "]"
        long_line = f'<urn:s> <urn:p> "{random.randbytes(1_400_000).hex()}" .\n'
        patches = [create_lines(60_000, prefix, "<urn:patched>") for prefix in ("A ", "D ") * 3]
        variants: dict[str, list[Request]] = {
            **{kind: [create_query(text)] for kind, text in QUERIES.items()},
            **{
                kind: [create_query(text, "inference=true")]
                for kind, text in INFERENCE_QUERIES.items()
            },
            "validate": [Request("POST", "/validate?shapes=urn:shapes&graph=default&limit=2000")],
            "bound-upload": [
                create_upload("urn:bound", "application/n-triples", create_lines(line_count))
                for line_count in (100, 5000, 60_000)
            ],
            "json-ld": [create_upload("urn:json", "application/ld+json", json_ld)],
            "long-upload": [
                create_upload("urn:long", media_type, long_line)
                for media_type in ("text/turtle", "application/n-triples")
            ],
            "patch": [Request("POST", "/patch?", "application/rdf-patch", body) for body in patches],
            "copy": [
                create_update("INSERT { GRAPH <urn:copy> { ?s a ?type } } WHERE { ?s a ?type }"),
                create_update("DROP SILENT GRAPH <urn:copy>"),
            ],
            "diff": [Request("GET", "/diff?from=mixes")],
            "revert": [Request("POST", "/revert?to=mixes&graph=urn:patched&graph=urn:copy")],
            "export": [Request("GET", "/export?"), Request("GET", "/export?default")],
            "backup": [Request("POST", "/backup?", "application/octet-stream", create_empty_base())],
            "check": [Request("POST", "/check?")],
            "completions": [Request("GET", "/completions?kind=namespace&limit=10000")],
            "resource": [Request("GET", "/resource?term=urn:p&position=predicate&limit=10000")],
        }

        def create_factory(requests: list[Request]) -> Callable[[], Request]:
            return lambda: random.choice(requests)

        return {
            **{kind: create_factory(requests) for kind, requests in variants.items()},
            "changes": lambda: Request("GET", f"/changes?after={self.commit_timestamps[0]}"),
            "undo": lambda: Request("POST", f"/undo?commit={self.commit_timestamps[-1]}"),
            "job": lambda: self.create_job(random.choice(["backup", "export"])),
        }

    def send_request(self, kind: str, request: Request, port: int, timeout_seconds: int) -> str:
        """Returns the status, or "closed" if the connection ended before the response did."""
        connection = http.client.HTTPConnection(
            HOST, port, timeout=60, source_address=(random.choice(USER_ADDRESSES), 0)
        )
        headers = {"Content-Type": request.media_type} if request.media_type else {}
        body = None if request.method == "GET" else request.body.encode("latin-1")
        start_time = time.monotonic()
        try:
            connection.request(
                request.method, f"{request.target}&timeout={timeout_seconds}", body, headers
            )
            response = connection.getresponse()
            while response.read(1 << 20):
                pass
            status = str(response.status)
            if response.status in (201, 204) and response.getheader("Nunatak-Snapshot"):
                self.commit_timestamps.append(response.headers["Nunatak-Snapshot"])
        except (OSError, http.client.HTTPException):
            status = "closed"
        finally:
            connection.close()
        elapsed_seconds = time.monotonic() - start_time
        outcomes = self.outcomes[kind]
        outcomes.statuses[status] += 1
        outcomes.overrun_seconds = max(outcomes.overrun_seconds, elapsed_seconds - timeout_seconds)
        if status == "503":
            outcomes.refusal_seconds.append(elapsed_seconds)
        return status

    def run_client(self, kind: str, factory: Callable[[], Request], end_time: float) -> None:
        while time.monotonic() < end_time:
            port, timeout_seconds = random.choice(self.ports), random.choice(TIMEOUTS_SECONDS)
            status = self.send_request(kind, factory(), port, timeout_seconds)
            time.sleep(0.05 if status == "200" else 1)

    def run_mix(self, factories: dict[str, Callable[[], Request]], counts: dict[str, int]) -> None:
        print(time.strftime("%X"), counts, flush=True)
        end_time = time.monotonic() + MIX_SECONDS
        clients = [
            threading.Thread(target=self.run_client, args=(kind, factories[kind], end_time))
            for kind, client_count in counts.items()
            for _ in range(client_count)
        ]
        for client in clients:
            client.start()
        for client in clients:
            client.join()

    def is_serving(self, port: int) -> bool:
        for _ in range(PROBE_ATTEMPT_COUNT):
            if self.send_request("probe", create_query("ASK {}"), port, 30) == "200":
                return True
            time.sleep(1)
        return False

    def print_outcomes(self) -> None:
        for kind, outcomes in sorted(self.outcomes.items()):
            seconds = sorted(outcomes.refusal_seconds) or [0]
            print(
                f"{kind}: {dict(outcomes.statuses)}; 503 after p50 {seconds[len(seconds) // 2]:.1f} s,"
                f" max {seconds[-1]:.1f} s; timeout exceeded by {outcomes.overrun_seconds:.1f} s"
            )


def main() -> None:
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    driver = Driver([int(sys.argv[1]) + index for index in range(int(sys.argv[2]))], sys.argv[4])
    for request in (
        create_update(SETUP_UPDATE),
        Request("PUT", "/shapes?shapes=urn:bound-shapes&graph=urn:bound"),
        Request("POST", "/snapshots?name=mixes"),
    ):
        print("setup:", driver.send_request("setup", request, driver.ports[0], 60), flush=True)
    factories = driver.list_factories()
    kinds = sys.argv[6:] or list(factories)
    mix_random = random.Random(sys.argv[5] if len(sys.argv) > 5 else "1")
    end_time = time.monotonic() + float(sys.argv[3])
    failed_ports: list[int] = []
    while time.monotonic() < end_time and not failed_ports:
        mix = mix_random.sample(kinds, min(len(kinds), mix_random.choice([2, 4, 8, len(kinds)])))
        driver.run_mix(factories, {kind: mix_random.randint(1, 120 // len(mix)) for kind in mix})
        failed_ports = [port for port in driver.ports if not driver.is_serving(port)]
    driver.print_outcomes()
    if failed_ports:
        sys.exit(f"the nodes on the ports {failed_ports} serve no queries")


if __name__ == "__main__":
    main()
