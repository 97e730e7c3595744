"""A mock OpenID Connect provider with one RSA key."""

import base64
import json
import subprocess
import threading
import time
from collections.abc import Sequence
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from preconditions import run_command

AUDIENCE = "nunatak"


def encode_base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class IdentityProvider(ThreadingHTTPServer):
    """While is_available is false, every request gets status 503."""

    def __init__(self, directory: Path) -> None:
        super().__init__(("127.0.0.1", 0), MetadataHandler)
        self.issuer = f"http://127.0.0.1:{self.server_port}"
        self.node_options = ["--oidc-issuer", self.issuer, "--oidc-audience", AUDIENCE]
        self.is_available = True
        self._key_path = directory / "provider.key"
        run_command("openssl", "genrsa", "-out", self._key_path, "2048")
        output = run_command("openssl", "rsa", "-in", self._key_path, "-noout", "-modulus")
        modulus = encode_base64url(bytes.fromhex(output.partition("=")[2]))
        # One document serves as both the discovery document and the key set.
        self.metadata = {
            "issuer": self.issuer,
            "jwks_uri": f"{self.issuer}/keys",
            "keys": [{"kty": "RSA", "kid": "first", "n": modulus, "e": "AQAB"}],
        }
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def create_token(self, subject: str, groups: Sequence[str] = ()) -> str:
        header = {"alg": "RS256", "kid": "first"}
        claims = {"iss": self.issuer, "aud": AUDIENCE, "sub": subject, "exp": time.time() + 3600}
        if groups:
            claims["groups"] = list(groups)
        content = ".".join(encode_base64url(json.dumps(part).encode()) for part in (header, claims))
        signature = subprocess.check_output(
            ["openssl", "dgst", "-sha256", "-sign", self._key_path], input=content.encode()
        )
        return f"{content}.{encode_base64url(signature)}"


class MetadataHandler(BaseHTTPRequestHandler):
    server: IdentityProvider

    def do_GET(self) -> None:
        self.send_response(200 if self.server.is_available else 503)
        self.end_headers()
        self.wfile.write(json.dumps(self.server.metadata).encode())
