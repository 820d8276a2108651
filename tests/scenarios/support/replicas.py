"""A driver for `cdg rpc`."""

import json
import os
import subprocess
from pathlib import Path

from support.case import find_binary


class RpcError(Exception):
    def __init__(self, kind, message):
        super().__init__(f"{kind}: {message}")
        self.kind = kind


class Replica:
    def __init__(self, store, thread, variables, host=None):
        log_path = Path(f"{store}.log")
        self.store = Path(store)
        self.process = subprocess.Popen(
            [
                *(host.prefix if host else []),
                find_binary(),
                "rpc",
                "--store",
                str(store),
                "--thread",
                thread,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log_path.open("ab"),
            env=os.environ | variables,
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.stdin.close()
        self.process.wait(40)

    def list_texts(self):
        return [message["text"] for message in self.call_method("list_messages")["messages"]]

    def call_method(self, method, **parameters):
        try:
            self.process.stdin.write(
                json.dumps(
                    {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
                ).encode()
                + b"\n"
            )
            self.process.stdin.flush()
            line = self.process.stdout.readline()
        except OSError:
            line = b""
        if not line.endswith(b"\n"):
            raise RpcError("exited", self.process.wait())
        response = json.loads(line)
        if "error" in response:
            raise RpcError(
                response["error"].get("data", {}).get("kind"), response["error"]["message"]
            )
        return response["result"]

    def call_batch(self, calls):
        """Send `calls`, each (method, parameters), as one batch, and return their results."""
        requests = [
            {"jsonrpc": "2.0", "id": index, "method": method, "params": parameters}
            for index, (method, parameters) in enumerate(calls)
        ]
        self.process.stdin.write(json.dumps(requests).encode() + b"\n")
        self.process.stdin.flush()
        responses = json.loads(self.process.stdout.readline())
        for error in (response["error"] for response in responses if "error" in response):
            raise RpcError(error.get("data", {}).get("kind"), error["message"])
        return [response["result"] for response in responses]

    def try_method(self, method, **parameters):
        """Return the result, or the RpcError."""
        try:
            return self.call_method(method, **parameters)
        except RpcError as error:
            return error

    def kill_process(self):
        self.process.kill()
        self.process.wait()
