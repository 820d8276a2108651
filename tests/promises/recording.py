"""Clients of `cdg rpc` that record each request and response."""

import hashlib
import itertools
import json
import random
import shutil
import subprocess
import threading
import time
from typing import Any

from deployment import CURRENT, Deployment
from support.case import BINARIES, ROOT

Json = dict[str, Any]
SYNC_TIMEOUT_MS = 40_000
MAX_SYNC_ATTEMPT_COUNT = 3


def abbreviate_text(text: str) -> str:
    return text if len(text) < 200 else hashlib.sha256(text.encode()).hexdigest()


class History:
    def __init__(self) -> None:
        self.file, self.lock = (ROOT / "history.jsonl").open("w"), threading.Lock()

    def record_event(self, method: str, **fields: Any) -> None:
        event = {"method": method, "end": time.monotonic(), **fields}
        line = json.dumps(event, ensure_ascii=False)
        with self.lock:
            print(line, file=self.file, flush=True)


class Client:
    """A process with a new store. Every character that it inserts is unique in its thread."""

    indexes = itertools.count()
    scalars: dict[str, itertools.count] = {}  # noqa: RUF012

    def __init__(
        self,
        deployment: Deployment,
        history: History,
        generator: random.Random,
        thread: str,
        user: str,
        token: str,
        release: str = CURRENT,
    ) -> None:
        self.history, self.thread, self.user, self.release = history, thread, user, release
        self.branch = "main"
        self.generator = random.Random(generator.random())
        self.name = f"client-{next(self.indexes)}"
        self.store, self.machine = ROOT / "stores" / self.name, generator.choice(deployment.caches)
        self.variables = deployment.variables | {"CDG_TOKEN": token, "CDG_AUTHOR": user}
        if generator.random() < 0.8:
            self.variables["CDG_CACHE"] = "127.0.0.1:7410"
        self.scalars.setdefault(thread, itertools.count(0x10000))
        self.start_process()

    def start_process(self) -> None:
        options = ["rpc", "--store", str(self.store), "--thread", self.thread]
        with (ROOT / "clients.log").open("ab") as log:
            self.process = subprocess.Popen(
                [*self.machine.prefix, BINARIES[self.release], *options],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                env=self.variables | {"PATH": "/usr/bin:/bin"},
            )

    def kill_process(self) -> None:
        self.process.kill()
        self.process.communicate()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        """Destroy the store without a sync, so that no second upload can hide a loss."""
        self.kill_process()
        shutil.rmtree(self.store, ignore_errors=True)

    def try_method(
        self, method: str, expected_parents: list[str] | None = None, **parameters: Any
    ) -> Json:
        """Return the response. `expected_parents` is recorded as the `version` of a merge."""
        request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
        start = time.monotonic()
        self.process.stdin.write(json.dumps(request).encode() + b"\n")
        self.process.stdin.flush()
        line = self.process.stdout.readline()
        end = time.monotonic()
        assert line, f"{self.name} exited with {self.process.wait()} during {method}"
        response = json.loads(line)
        if expected_parents:
            parameters["version"] = expected_parents
        if method == "append_message":
            parameters["text"] = abbreviate_text(parameters["text"])
        result = response.get("result", {})
        for message in [result] if "role" in result else result.get("messages", []):
            message["text"] = abbreviate_text(message["text"])
        identity = {
            "client": self.name,
            "thread": self.thread,
            "user": self.user,
            "branch": self.branch,
        }
        self.history.record_event(
            method, start=start, end=end, parameters=parameters, **identity, **response
        )
        return response

    def call_method(self, method: str, **parameters: Any) -> Json:
        response = self.try_method(method, **parameters)
        assert "result" in response, f"{self.name} in {self.thread}: {method}: {response}"
        return response["result"]

    def try_sync(self, until: str = "complete") -> str | None:
        """Repeat a sync after a timeout, and return the kind of its last error."""
        for _ in range(MAX_SYNC_ATTEMPT_COUNT):
            response = self.try_method("sync", until=until, timeout_ms=SYNC_TIMEOUT_MS)
            kind = response.get("error", {}).get("data", {}).get("kind")
            if kind != "unavailable":
                break
        return kind

    def sync_store(self, until: str = "complete") -> None:
        kind = self.try_sync(until)
        assert kind is None, f"the sync of {self.name} in {self.thread} failed as {kind}"

    def append_message(self, version: list[str], text: str) -> Json:
        return self.call_method("append_message", role="assistant", text=text, version=version)

    def create_characters(self, count: int) -> str:
        return "".join(chr(next(self.scalars[self.thread])) for _ in range(count))

    def edit_file(
        self, path: str, length: int, version: list[str], cause: str, splice_count: int
    ) -> list[str]:
        """Write random splices to a file that has `length` at `version`; return their version."""
        splices = []
        for character in self.create_characters(splice_count):
            delete_count = int(self.generator.random() < 0.05)
            splices.append([self.generator.randrange(length), delete_count, character])
            length += 1 - delete_count
        parameters = {"path": path, "splices": splices, "cause": cause, "version": version}
        return self.call_method("edit_file", **parameters)["version"]
