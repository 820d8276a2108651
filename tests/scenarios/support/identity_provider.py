"""An OpenID Connect provider on loopback, and a browser that signs on through it."""

import base64
import html
import json
import re
import subprocess
import time
import urllib.error
import urllib.request
from typing import NamedTuple
from urllib.parse import parse_qsl, urlencode, urlsplit

from support.case import ROOT, run_checked
from support.http_servers import Handler, LoopbackServer
from support.operations import create_opener, get_http_address

CLIENT_ID = "cdg"


class SignOnResult(NamedTuple):
    status: int
    token: str | None
    refusal: str | None


def encode_base64url(content):
    return base64.urlsafe_b64encode(content).rstrip(b"=").decode()


class ProviderHandler(Handler):
    def send_json(self, value, status=200):
        self.send_body(status, json.dumps(value).encode(), {"Content-Type": "application/json"})

    def handle_request(self):
        provider, url, body = self.server, urlsplit(self.path), self.read_body()
        provider.before_response(url.path)
        if url.path == "/authorize":
            query = dict(parse_qsl(url.query))
            fields = urlencode({"code": query["nonce"], "state": query["state"]})
            self.send_body(302, headers={"Location": f"{query['redirect_uri']}?{fields}"})
        elif url.path == "/token":
            provider.authorization = self.headers.get("Authorization")
            id_token = provider.create_id_token(dict(parse_qsl(body.decode()))["code"])
            result = {"access_token": "a", "token_type": "Bearer", "id_token": id_token}
            self.send_json(result | provider.token_fields)
        elif url.path == "/keys":
            self.send_json({"keys": provider.keys})
        elif url.path == "/userinfo":
            self.send_json({"sub": "7"} | provider.user_info, provider.user_info_status)
        else:
            metadata = {
                "issuer": provider.url,
                "authorization_endpoint": f"{provider.url}/authorize",
                "token_endpoint": f"{provider.url}/token",
                "userinfo_endpoint": f"{provider.url}/userinfo",
                "jwks_uri": f"{provider.url}/keys",
                "response_types_supported": ["code"],
                "subject_types_supported": ["public"],
                "id_token_signing_alg_values_supported": ["RS256"],
            }
            self.send_json(metadata | provider.metadata)


class IdentityProvider(LoopbackServer):
    """Admits every request. `claims` go into the ID token, and `user_info` into UserInfo.

    `before_response` is called with the path of each request.
    """

    def __init__(self):
        self.key_file = ROOT / "provider.key"
        run_checked("openssl", "genrsa", "-out", self.key_file, 2048)
        modulus = run_checked("openssl", "rsa", "-in", self.key_file, "-noout", "-modulus")
        modulus = encode_base64url(bytes.fromhex(modulus.split("=")[1]))
        self.keys = [{"kty": "RSA", "kid": "1", "alg": "RS256", "n": modulus, "e": "AQAB"}]
        self.claims = {"email": "dana@example.com", "groups": ["developers"]}
        self.user_info, self.metadata, self.token_fields = {}, {}, {}
        self.user_info_status, self.before_response = 200, lambda path: None
        super().__init__(ProviderHandler)

    def create_id_token(self, nonce):
        now = int(time.time())
        claims = {"iss": self.url, "sub": "7", "aud": CLIENT_ID, "nonce": nonce}
        claims |= {"iat": now, "exp": now + 300}
        parts = [{"alg": "RS256", "kid": "1"}, claims | self.claims]
        text = ".".join(encode_base64url(json.dumps(part).encode()) for part in parts)
        command = ["openssl", "dgst", "-sha256", "-sign", self.key_file]
        return f"{text}.{encode_base64url(subprocess.check_output(command, input=text.encode()))}"

    def enable_sign_on(self, cluster, *options, check=True):
        self.cluster, self.viewer_url = cluster, f"https://{get_http_address(cluster.addresses[1])}"
        return cluster.run_command(
            *("sign-on", "enable", "--issuer", self.url, "--client-id", CLIENT_ID),
            *("--viewer-url", self.viewer_url, *options),
            check=check,
        )

    def sign_on(self):
        """Follow the redirects as a browser does."""
        browser = create_opener(self.cluster, urllib.request.HTTPCookieProcessor())
        try:
            page = browser.open(f"{self.viewer_url}/sign-on/begin", timeout=120).read().decode()
            return SignOnResult(200, html.unescape(re.search(r'id="token">([^<]*)', page)[1]), None)
        except urllib.error.HTTPError as error:
            page = error.read().decode()
            alert = re.search(r'role="alert">([^<]*)', page)
            return SignOnResult(error.code, None, html.unescape(alert[1]) if alert else page)
