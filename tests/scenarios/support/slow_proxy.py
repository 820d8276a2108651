"""A TCP proxy on the loopback interface with a rate limit."""

import socket
import threading
import time


def copy_stream(source, target, bytes_per_second):
    try:
        while data := source.recv(16384):
            target.sendall(data)
            time.sleep(len(data) / bytes_per_second)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def start_proxy(address, bytes_per_second):
    listener = socket.create_server(("127.0.0.1", 0))
    host, port = address.split(":")

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection((host, int(port)))
            for pair in ((client, server), (server, client)):
                threading.Thread(
                    target=copy_stream, args=(*pair, bytes_per_second), daemon=True
                ).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"
