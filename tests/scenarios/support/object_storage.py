"""An S3-compatible server on loopback with injectable faults, and the settings of archives."""

import threading
import time
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

from support.case import wait_until
from support.http_servers import BLOCK_BYTES, Handler, LoopbackServer
from support.operations import sum_metric

MAX_LISTED_COUNT = 1000


class RequestHandler(Handler):
    def send_body(self, status, body=b"", headers=None):
        defaults = {"ETag": '"0"', "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
        self.send_head(status, len(body), defaults | (headers or {}))
        piece_bytes = BLOCK_BYTES if self.server.bytes_per_second else max(1, len(body))
        for offset in range(0, len(body), piece_bytes):
            piece = body[offset : offset + piece_bytes]
            self.server.wait_for_link(len(piece))
            self.wfile.write(piece)

    def read_body(self):
        body, byte_count = bytearray(), int(self.headers.get("Content-Length", 0))
        while len(body) < byte_count:
            piece = self.rfile.read(min(BLOCK_BYTES, byte_count - len(body)))
            if not piece:
                raise ConnectionError("the request body is incomplete")
            self.server.wait_for_link(len(piece))
            body += piece
        return bytes(body)

    def send_listing(self, objects, query):
        prefix, after = (query.get(name, [""])[0] for name in ("prefix", "continuation-token"))
        keys = sorted(key for key in list(objects) if key.startswith(prefix) and key > after)
        items = [
            f"<Contents><Key>{escape(key)}</Key><Size>{len(objects.get(key, b''))}</Size>"
            "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            for key in keys[:MAX_LISTED_COUNT]
        ]
        if len(keys) > MAX_LISTED_COUNT:
            token = escape(keys[MAX_LISTED_COUNT - 1])
            items.append(f"<NextContinuationToken>{token}</NextContinuationToken>")
        self.send_body(200, f"<ListBucketResult>{''.join(items)}</ListBucketResult>".encode())

    def handle_request(self):
        url, body = urlsplit(self.path), self.read_body()
        bucket, _, key = unquote(url.path)[1:].partition("/")
        method = self.command if key else "LIST"
        if status := self.server.intercept_request(method, bucket, key):
            code = "SlowDown" if status == 503 else "Injected"
            return self.send_body(status, f"<Error><Code>{code}</Code></Error>".encode())
        objects = self.server.buckets.get(bucket)
        if objects is None or (method == "GET" and key not in objects):
            return self.send_body(404, b"<Error><Code>NotFound</Code></Error>")
        if method == "LIST":
            return self.send_listing(objects, parse_qs(url.query))
        if method == "PUT":
            objects[key] = body
            return self.send_body(200)
        if method == "DELETE":
            objects.pop(key, None)
            return self.send_body(204)
        start, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        content = memoryview(objects[key])
        part = content[start : last + 1]
        content_range = f"bytes {start}-{start + len(part) - 1}/{len(content)}"
        self.send_body(206, part, {"Content-Range": content_range})


class ObjectStorage(LoopbackServer):
    """`buckets` maps each name to its objects. All requests share `bytes_per_second`, if it is set.

    `intercept_request(method, bucket, key)` may wait, and may return an HTTP status to fail with.
    """

    def __init__(self, *bucket_names, **server_options):
        self.buckets = {name: {} for name in bucket_names}
        self.intercept_request = lambda method, bucket, key: None
        self.bytes_per_second, self.link_lock, self.link_time = None, threading.Lock(), 0
        self.transferred_bytes = 0
        super().__init__(RequestHandler, **server_options)

    def wait_for_link(self, byte_count):
        with self.link_lock:
            self.transferred_bytes += byte_count
            if not self.bytes_per_second:
                return
            end_time = max(self.link_time, time.monotonic()) + byte_count / self.bytes_per_second
            self.link_time = end_time
        time.sleep(max(0, end_time - time.monotonic()))

    def format_settings(self, bucket, **settings):
        settings = {
            "endpoint": self.url,
            "bucket": bucket,
            "access_key_id": "example-key",
            "secret_access_key": "example-secret",
            "idle_seconds": 1,
        } | settings
        return "".join(f"{name} = {value!r}\n" for name, value in settings.items())


def write_archive_settings(cluster, text, node_ids=None):
    """Replace `archive.toml` on `node_ids`, or else on every node and in the cluster directory."""
    directories = [cluster.directory / f"node-{index}" for index in node_ids or cluster.addresses]
    for directory in directories + ([] if node_ids else [cluster.directory]):
        (directory / "archive.new").write_text(text)
        (directory / "archive.new").rename(directory / "archive.toml")


class Bucket(ObjectStorage):
    """A server with one bucket, whose keys and contents are in `objects`."""

    def __init__(self, **server_options):
        super().__init__("threads", **server_options)
        self.objects = self.buckets["threads"]

    def count_stored_bytes(self):
        return sum(map(len, self.objects.copy().values()))

    def write_settings(self, cluster, **settings):
        write_archive_settings(cluster, self.format_settings("threads", **settings))


def wait_for_objects(cluster, object_count, timeout_s=60):
    assert wait_until(
        lambda: sum_metric(cluster, "cdg_archive_objects") >= object_count, timeout_s, 0.3
    ), f"fewer than {object_count} objects are archived after {timeout_s} s"
