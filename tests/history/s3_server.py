"""An S3 server on a directory, which fails, delays and cuts a fraction of the requests."""

import argparse
import random
import re
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Lock, Timer
from typing import Any
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

from s3_mock import compute_entity_tag, decode_chunks

HOST, PORT = "127.0.0.2", 8333
FAULT_KINDS = ["refuse", "late", "lose-response", "error", "cut", "slow"]
PAGE_SIZE = 20
LOCK = Lock()
Reply = tuple[int, bytes, dict[str, str]]


def create_error(status: int, code: str) -> Reply:
    return status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode(), {}


def resolve_path(root: Path, url_path: str) -> Path:
    return root / unquote(url_path).lstrip("/").removeprefix("bucket/root/")


def put_object(root: Path, path: Path, body: bytes, headers: dict[str, str]) -> Reply:
    with LOCK:
        if source := headers.get("x-amz-copy-source"):
            if not resolve_path(root, source).is_file():
                return create_error(404, "NoSuchKey")
            body = resolve_path(root, source).read_bytes()
        if "if-none-match" in headers and path.exists():
            return create_error(412, "PreconditionFailed")
        if "if-match" in headers:
            if not path.exists():
                return create_error(404, "NoSuchKey")
            if compute_entity_tag(path.read_bytes()) != headers["if-match"]:
                return create_error(412, "PreconditionFailed")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(body)
    tag = compute_entity_tag(body)
    text = f"<CopyObjectResult><ETag>{tag}</ETag></CopyObjectResult>" if source else ""
    return 200, text.encode(), {"ETag": tag}


def get_object(path: Path, headers: dict[str, str]) -> Reply:
    with LOCK:
        if not path.is_file():
            return create_error(404, "NoSuchKey")
        body = path.read_bytes()
    tags = {"ETag": compute_entity_tag(body)}
    if not (match := re.match(r"bytes=(\d+)-(\d+)", headers.get("range", ""))):
        return 200, body, tags
    first, last = int(match[1]), min(int(match[2]), len(body) - 1)
    if first >= len(body):
        return create_error(416, "InvalidRange")
    return (
        206,
        body[first : last + 1],
        tags | {"Content-Range": f"bytes {first}-{last}/{len(body)}"},
    )


def list_objects(root: Path, parameters: dict[str, str]) -> Reply:
    prefix = parameters["prefix"]
    with LOCK:
        paths = resolve_path(root, f"bucket/{prefix}").glob("*")
        names = sorted(prefix + path.name + "/" * path.is_dir() for path in paths)
    names = [name for name in names if name > parameters.get("continuation-token", "")]
    text = "".join(
        f"<CommonPrefixes><Prefix>{escape(name)}</Prefix></CommonPrefixes>"
        if name.endswith("/")
        else f"<Contents><Key>{escape(name)}</Key></Contents>"
        for name in names[:PAGE_SIZE]
    )
    text += f"<IsTruncated>{str(len(names) > PAGE_SIZE).lower()}</IsTruncated>"
    if len(names) > PAGE_SIZE:
        text += f"<NextContinuationToken>{escape(names[PAGE_SIZE - 1])}</NextContinuationToken>"
    return 200, f"<ListBucketResult>{text}</ListBucketResult>".encode(), {}


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "Server"

    def log_message(self, format: str, *arguments: object) -> None:
        pass

    def handle_request(self) -> None:
        url, method, root = urlsplit(self.path), self.command, self.server.root
        headers = {name.lower(): value for name, value in self.headers.items()}
        body = self.rfile.read(length := int(headers.get("content-length", 0)))
        if len(body) < length:
            self.close_connection = True
            return
        if headers.get("x-amz-content-sha256", "").startswith("STREAMING"):
            body = decode_chunks(body)

        def execute_request() -> Reply:
            if method == "PUT":
                return put_object(root, resolve_path(root, url.path), body, headers)
            if "list-type" in url.query:
                return list_objects(root, dict(parse_qsl(url.query, True)))
            return get_object(resolve_path(root, url.path), headers)

        fault = self.server.choose_fault(method)
        if fault:
            print(f"{time.monotonic():.2f} {fault} {method} {self.path}", flush=True)
        if fault == "late":
            Timer(random.choice([0.05, 0.5, 3, 10]), execute_request).start()
        time.sleep(random.choice([0.3, 1, 4]) if fault == "slow" else 0.003)
        reply = create_error(503, "SlowDown") if fault in ("refuse", "late") else execute_request()
        status, content, reply_headers = (
            create_error(500, "InternalError") if fault == "error" else reply
        )
        self.close_connection = fault in ("lose-response", "cut")
        if fault != "lose-response":
            self.send_response(status)
            for name, value in (reply_headers | {"Content-Length": str(len(content))}).items():
                self.send_header(name, value)
            self.end_headers()
            if method != "HEAD":
                self.wfile.write(content[: len(content) // 2] if fault == "cut" else content)

    do_GET = do_HEAD = do_PUT = handle_request


class Server(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, root: Path, fault_flag_path: Path, fault_probability: float) -> None:
        super().__init__((HOST, PORT), Handler)
        self.root = root
        self._fault_flag_path = fault_flag_path
        self._fault_probability = fault_probability

    def choose_fault(self, method: str) -> str | None:
        probability = self._fault_probability * (3 if method == "PUT" else 1)
        is_faulty = self._fault_flag_path.exists() and random.random() < probability
        return random.choice(FAULT_KINDS) if is_faulty else None

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exc_info()[1], ConnectionError):
            super().handle_error(request, client_address)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", type=Path, help="the directory of the objects")
    parser.add_argument("fault_flag_path", type=Path, help="faults occur while this file exists")
    parser.add_argument("fault_probability", type=float, help="per request; tripled for PUT")
    Server(**vars(parser.parse_args())).serve_forever()


if __name__ == "__main__":
    main()
