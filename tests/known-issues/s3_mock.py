"""An in-memory S3 server with path-style requests and conditional writes."""

import io
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from urllib.parse import parse_qs, unquote, urlsplit

ROOT_LOCATION = "s3://bucket/root"


class S3Mock(ThreadingHTTPServer):
    """Calls put_listener with the key of each received object, before it stores the object."""

    def __init__(self, put_listener: Callable[[str], None]) -> None:
        super().__init__(("127.0.0.1", 0), S3Handler)
        self.objects: dict[str, bytes] = {}
        self.put_listener = put_listener
        Thread(target=self.serve_forever, daemon=True).start()

    def create_node_options(self, directory: Path) -> list[str]:
        credentials_path = directory / "s3-credentials"
        credentials_path.write_text("mock-key\nmock-secret\n")
        options = ["--backup-roots", ROOT_LOCATION, "--s3-region", "us-east-1"]
        options += ["--s3-endpoint", f"http://127.0.0.1:{self.server_port}"]
        return [*options, "--s3-credentials", str(credentials_path)]


def decode_chunks(body: bytes) -> bytes:
    """Removes the aws-chunked encoding."""
    stream = io.BytesIO(body)
    chunks = []
    while size := int(stream.readline().partition(b";")[0], 16):
        chunks.append(stream.read(size))
        stream.readline()
    return b"".join(chunks)


class S3Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: S3Mock

    def log_message(self, format: str, *arguments: object) -> None:
        pass

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.headers.get("x-amz-content-sha256", "").startswith("STREAMING"):
            body = decode_chunks(body)
        key = self._parse_key()
        self.server.put_listener(key)
        if key in self.server.objects:
            self._send_body(412, b"<Error><Code>PreconditionFailed</Code></Error>")
        else:
            self.server.objects[key] = body
            self._send_body(200, b"")

    def do_GET(self) -> None:
        parameters = parse_qs(urlsplit(self.path).query)
        if "list-type" in parameters:
            self._send_listing(parameters["prefix"][0])
        elif (body := self.server.objects.get(self._parse_key())) is None:
            self._send_body(404, b"<Error><Code>NoSuchKey</Code></Error>")
        else:
            self._send_body(200, body)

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

    def _send_body(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)
