"""A host whose clock has stepped back must not make its archived threads unavailable.

S3 refuses a request whose time is over 15 minutes wrong. The two other nodes can still read the
bucket. --control leaves the clock alone.
"""

# /// cases
# default = { duration_s = 50, needs = ["faketime"] }
# ///

import calendar
import glob
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_text
from support.replicas import RpcError

THREAD, MAX_SKEW_S = "project/thread", 900
objects = {}


class BucketHandler(BaseHTTPRequestHandler):
    """An S3 service that checks the time of each request, but no signature."""

    protocol_version = "HTTP/1.1"

    def compute_response(self):
        url = urlsplit(self.path)
        key, query = unquote(url.path).removeprefix("/threads/"), dict(parse_qsl(url.query))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request_time = calendar.timegm(time.strptime(self.headers["x-amz-date"], "%Y%m%dT%H%M%SZ"))
        if abs(request_time - time.time()) > MAX_SKEW_S:
            return 403, {}, b"<Error><Code>RequestTimeTooSkewed</Code></Error>"
        headers = {"ETag": '"1"', "Last-Modified": "Sun, 10 Jan 2027 10:00:00 GMT"}
        if self.command == "PUT":
            objects[key] = body
            return 200, headers, b""
        if "list-type" in query:
            entries = "".join(
                f"<Contents><Key>{name}</Key><Size>{len(content)}</Size>"
                "<LastModified>2027-01-10T10:00:00.000Z</LastModified></Contents>"
                for name, content in objects.copy().items()
                if name.startswith(query["prefix"])
            )
            return 200, {}, f"<ListBucketResult>{entries}</ListBucketResult>".encode()
        start, end = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        content = objects[key][start : end + 1]
        headers["Content-Range"] = f"bytes {start}-{start + len(content) - 1}/{len(objects[key])}"
        return 206, headers, content

    def do_GET(self):
        status, headers, body = self.compute_response()
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_GET  # noqa: N815

    def log_message(self, *_):
        pass


def compute_results():
    server = ThreadingHTTPServer(("127.0.0.1", 0), BucketHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster, text = Cluster(shard_count=1), generate_text(100_000)
    cluster.write_messages(THREAD, [text])
    for node_id in cluster.addresses:
        (cluster.directory / f"node-{node_id}/archive.toml").write_text(
            f'endpoint = "http://127.0.0.1:{server.server_port}"\nbucket = "threads"\n'
            'access_key_id = "test-key"\nsecret_access_key = "test-secret"\nidle_seconds = 1\n'
        )
    cluster.kill_nodes()
    cluster.start_nodes(*cluster.addresses)
    assert wait_until(lambda: objects), "nothing was archived"
    time.sleep(2)
    cluster.require_health()
    address = cluster.get_status("--thread", THREAD)["host"]
    [host_id] = [node_id for node_id, other in cluster.addresses.items() if other == address]
    cluster.kill_nodes(host_id)
    variables = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": "+0" if IS_CONTROL else "-20m",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    os.environ.update(variables)
    cluster.start_nodes(host_id)
    for name in variables:
        del os.environ[name]
    # A host may also decline to lead, which is a correct reaction.
    wait_until(lambda: cluster.get_status("--thread", THREAD).get("host") == address, 15)
    with cluster.open_replica(THREAD) as replica:
        result = replica.try_method("sync", timeout_ms=40_000)
        if isinstance(result, RpcError):
            return "the text", f"{result}; the cluster is healthy: {cluster.is_healthy()}"
        return True, replica.list_texts() == [text]


run_comparison(compute_results)
