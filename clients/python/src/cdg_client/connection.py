"""JSON-RPC 2.0 over the standard streams of a child process."""

import contextlib
import itertools
import json
import queue
import subprocess
import threading
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from typing import Any, Literal

ErrorKind = Literal[
    "not_found",
    "already_exists",
    "out_of_range",
    "invalid_argument",
    "limit_exceeded",
    "unavailable",
    "unauthorized",
    "corrupt",
    "storage",
]


class CdgError(Exception):
    """A refused request. A refused write has changed nothing."""

    def __init__(self, kind: ErrorKind, message: str) -> None:
        super().__init__(f"{kind}: {message}")
        self.kind = kind


class ProcessExitedError(Exception):
    """The process ended before it responded, so a write may or may not have been saved."""


class Connection:
    """A child process that any number of threads may call concurrently."""

    def __init__(self, command: Sequence[str], environment: Mapping[str, str]) -> None:
        self._process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment
        )
        assert self._process.stdin is not None and self._process.stdout is not None
        self._input, self._output = self._process.stdin, self._process.stdout
        self._input_lock = threading.Lock()
        self._request_ids = itertools.count()
        # The reader never takes `_input_lock`: a writer can hold it while both pipes are full.
        self._state_lock = threading.Lock()
        self._pending: dict[int, Future[Any]] = {}
        self._has_exited = False
        self._notifications: queue.SimpleQueue[Any] = queue.SimpleQueue()
        self._reader = threading.Thread(target=self._read_output, daemon=True)
        self._reader.start()

    def call_method(self, method: str, **parameters: object) -> Any:
        """Send a request and wait for its result. A parameter that is `None` counts as absent."""
        request_id = next(self._request_ids)
        request = {"jsonrpc": "2.0", "id": request_id, "method": method, "params": parameters}
        line = json.dumps(request, ensure_ascii=False, separators=(",", ":")).encode() + b"\n"
        future: Future[Any] = Future()
        with self._state_lock:
            if self._has_exited:
                raise ProcessExitedError(f"cannot call {method}: cdg rpc has exited")
            self._pending[request_id] = future
        # After a broken pipe, the reader fails the future.
        with self._input_lock, contextlib.suppress(BrokenPipeError):
            self._input.write(line)
            self._input.flush()
        return future.result()

    def wait_for_notification(self, timeout_s: float | None) -> Any:
        """Return the parameters of the oldest unread notification."""
        try:
            parameters = self._notifications.get(timeout=timeout_s)
        except queue.Empty:
            raise TimeoutError(f"no notification within {timeout_s} s") from None
        if parameters is None:
            self._notifications.put(None)
            raise ProcessExitedError("cdg rpc has exited")
        return parameters

    def close(self) -> None:
        """End the input, and wait for the process to answer pending requests and exit."""
        with self._input_lock, contextlib.suppress(BrokenPipeError):
            self._input.close()
        self._reader.join()
        self._output.close()
        self._process.wait()

    def _read_output(self) -> None:
        try:
            for line in self._output:
                # A killed process can leave a partial line.
                if line.endswith(b"\n"):
                    self._dispatch_message(json.loads(line))
        finally:
            with self._state_lock:
                self._has_exited = True
                for future in self._pending.values():
                    future.set_exception(ProcessExitedError("cdg rpc exited before it responded"))
            self._notifications.put(None)

    def _dispatch_message(self, message: dict[str, Any]) -> None:
        if "id" not in message:
            self._notifications.put(message["params"])
            return
        with self._state_lock:
            future = self._pending.pop(message["id"])
        if error := message.get("error"):
            future.set_exception(CdgError(error["data"]["kind"], error["message"]))
        else:
            future.set_result(message["result"])
