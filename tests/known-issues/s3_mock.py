"""An in-memory S3 server with path-style requests and conditional writes."""

import hashlib
import io
from collections.abc import Callable
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from urllib.parse import parse_qs, unquote, urlsplit

ROOT_LOCATION = "s3://bucket/root"


class S3Mock(ThreadingHTTPServer):
    """Calls put_listener with the key of each received object, before it checks the conditions."""

    def __init__(
        self,
        put_listener: Callable[[str], None],
        supports_if_match: bool,
        supports_copy: bool = True,
    ) -> None:
        super().__init__(("127.0.0.1", 0), S3Handler)
        self.supports_if_match = supports_if_match
        self.supports_copy = supports_copy
        self.objects: dict[str, bytes] = {}
        self.put_listener = put_listener
        self.first_puts_by_key: dict[str, tuple[str, bytes, dict[str, str]]] = {}
        Thread(target=self.serve_forever, daemon=True).start()

    def create_node_options(self, directory: Path) -> list[str]:
        credentials_path = directory / "s3-credentials"
        credentials_path.write_text("mock-key\nmock-secret\n")
        options = ["--backup-roots", ROOT_LOCATION, "--s3-region", "us-east-1"]
        options += ["--s3-endpoint", f"http://127.0.0.1:{self.server_port}"]
        return [*options, "--s3-credentials", str(credentials_path)]

    def repeat_first_put(self, key: str) -> None:
        """Sends the first PUT of key again, as a proxy may. put_listener is not called for it."""
        path, body, headers = self.first_puts_by_key[key]
        connection = HTTPConnection("127.0.0.1", self.server_port)
        connection.request("PUT", path, body, headers | {"Via": "1.1 proxy"})
        connection.getresponse().read()
        connection.close()


def decode_chunks(body: bytes) -> bytes:
    """Removes the aws-chunked encoding."""
    stream = io.BytesIO(body)
    chunks = []
    while size := int(stream.readline().partition(b";")[0], 16):
        chunks.append(stream.read(size))
        stream.readline()
    return b"".join(chunks)


def compute_entity_tag(contents: bytes) -> str:
    return f'"{hashlib.md5(contents).hexdigest()}"'


class S3Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: S3Mock

    def log_message(self, format: str, *arguments: object) -> None:
        pass

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        key = self._parse_key()
        self.server.first_puts_by_key.setdefault(key, (self.path, body, dict(self.headers)))
        if self.headers.get("x-amz-content-sha256", "").startswith("STREAMING"):
            body = decode_chunks(body)
        if "Via" not in self.headers:
            self.server.put_listener(key)
        objects = self.server.objects
        expected_tag = self.headers.get("If-Match")
        source_key = unquote(self.headers.get("x-amz-copy-source", "")).partition("/")[2]
        if (expected_tag and not self.server.supports_if_match) or (
            source_key and not self.server.supports_copy
        ):
            self._send_error(501, "NotImplemented")
        elif (expected_tag and key not in objects) or (source_key and source_key not in objects):
            self._send_error(404, "NoSuchKey")
        elif key in objects and (
            "If-None-Match" in self.headers
            or expected_tag not in (None, compute_entity_tag(objects[key]))
        ):
            self._send_error(412, "PreconditionFailed")
        else:
            objects[key] = objects[source_key] if source_key else body
            self._send_body(200, b"<CopyObjectResult/>" if source_key else b"", objects[key])

    def do_GET(self) -> None:
        parameters = parse_qs(urlsplit(self.path).query)
        if "list-type" in parameters:
            self._send_listing(parameters["prefix"][0])
        elif (body := self.server.objects.get(self._parse_key())) is None:
            self._send_error(404, "NoSuchKey")
        else:
            self._send_body(200, body, body)

    do_HEAD = do_GET

    def _parse_key(self) -> str:
        return unquote(urlsplit(self.path).path).split("/", maxsplit=2)[-1]

    def _send_listing(self, prefix: str) -> None:
        entries = set()
        for key in list(self.server.objects):
            name, separator, _ = key.removeprefix(prefix).partition("/")
            if key.startswith(prefix) and separator:
                entries.add(f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>")
            elif key.startswith(prefix):
                entries.add(f"<Contents><Key>{key}</Key></Contents>")
        listing = "".join(sorted(entries)) + "<IsTruncated>false</IsTruncated>"
        self._send_body(200, f"<ListBucketResult>{listing}</ListBucketResult>".encode())

    def _send_error(self, status: int, code: str) -> None:
        self._send_body(status, f"<Error><Code>{code}</Code></Error>".encode())

    def _send_body(self, status: int, body: bytes, stored_object: bytes | None = None) -> None:
        self.send_response(status)
        if stored_object is not None:
            self.send_header("ETag", compute_entity_tag(stored_object))
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)
