"""HTTP servers on loopback, and a proxy."""

import http.client
import select
import socket
import threading
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

BLOCK_BYTES = 16 << 10


class LoopbackServer(ThreadingHTTPServer):
    request_queue_size = 4096

    def __init__(self, handler_class, host="127.0.0.1", tls_context=None):
        super().__init__((host, 0), handler_class)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True)
        self.url = f"http://{host}:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_bind(self):
        """Unlike the inherited method, this one does not resolve the server's name."""
        self.socket.bind(self.server_address)
        self.server_port = self.socket.getsockname()[1]

    def handle_error(self, request, client_address):
        """A client may close its connection at a timeout."""


class Handler(BaseHTTPRequestHandler):
    """A subclass implements `handle_request`."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def do_GET(self):
        self.handle_request()

    do_DELETE = do_POST = do_PUT = do_GET  # noqa: N815 (names of the base class)

    def read_body(self):
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def send_head(self, status, length, headers=None):
        self.send_response(status)
        for name, value in ({"Content-Length": length} | (headers or {})).items():
            self.send_header(name, str(value))
        self.end_headers()

    def send_body(self, status, body=b"", headers=None):
        self.send_head(status, len(body), headers)
        self.wfile.write(body)


class Proxy(LoopbackServer):
    """An HTTP proxy that keeps what its clients send. `routes` maps a target to its real port."""

    def __init__(self, routes):
        self.routes, self.targets, self.sent_bytes = routes, [], bytearray()
        super().__init__(ProxyHandler)


class ProxyHandler(Handler):
    def handle_request(self):
        url, body = urllib.parse.urlsplit(self.path), self.read_body()
        self.server.targets.append(url.netloc)
        self.server.sent_bytes += self.headers.as_bytes() + body
        if url.netloc not in self.server.routes:
            return self.send_body(403)
        upstream = http.client.HTTPConnection("127.0.0.1", self.server.routes[url.netloc])
        upstream.request(self.command, url.path, body, dict(self.headers))
        response = upstream.getresponse()
        headers = {"Content-Type": response.headers["Content-Type"]}
        self.send_body(response.status, response.read(), headers)

    def do_CONNECT(self):
        self.server.targets.append(self.path)
        if self.path not in self.server.routes:
            return self.send_body(403)
        with socket.create_connection(("127.0.0.1", self.server.routes[self.path])) as upstream:
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            self.close_connection = True
            while sources := select.select([self.connection, upstream], [], [], 10)[0]:
                if not (block := sources[0].recv(BLOCK_BYTES)):
                    return
                if sources[0] is upstream:
                    self.connection.sendall(block)
                else:
                    self.server.sent_bytes += block
                    upstream.sendall(block)
