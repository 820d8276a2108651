"""JSON-RPC 2.0 over the standard streams of a child process."""

import contextlib
import itertools
import json
import os
import queue
import subprocess
import threading
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from .errors import CdgError, ProcessExitedError
from .notifications import NotificationQueue

UNACKNOWLEDGED_EXIT_STATUS = 3

# A forked child closes these pipe ends, or else `cdg rpc` would never see the end of its input.
_descriptors: set[int] = set()
# It is held across a fork, and while `_descriptors` differs from the open pipes.
fork_lock = threading.RLock()


def _disconnect_inherited_pipes() -> None:
    # Inherited file objects may still close their descriptors, so those stay allocated.
    with open(os.devnull, "rb") as null_device:
        for descriptor in _descriptors:
            os.dup2(null_device.fileno(), descriptor, inheritable=False)
    _descriptors.clear()
    fork_lock.release()


os.register_at_fork(
    before=fork_lock.acquire,
    after_in_parent=fork_lock.release,
    after_in_child=_disconnect_inherited_pipes,
)


class PendingRequest(NamedTuple):
    # It gets the result or an exception. An interrupt can leave the lock of a `Future` held.
    outcome: queue.SimpleQueue[Any]
    method: str
    parameters: Mapping[str, object]


class Connection:
    """A child process that any number of threads may call concurrently.

    Only two private threads use its pipes, so a `KeyboardInterrupt` never leaves a partial line.
    """

    def __init__(
        self, command: Sequence[str], environment: Mapping[str, str], max_notification_bytes: int
    ) -> None:
        with fork_lock:
            # In its own session, the process outlives a Ctrl-C, and ends with its input.
            self._process = subprocess.Popen(
                command,
                bufsize=0,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env=environment,
                start_new_session=True,
            )
            assert self._process.stdin is not None and self._process.stdout is not None
            self._input, self._output = self._process.stdin, self._process.stdout
            _descriptors.update((self._input.fileno(), self._output.fileno()))
        self.process_id = self._process.pid
        self.notifications = NotificationQueue(max_notification_bytes)
        self.branch = "main"
        self._is_live = False
        self._subscription_options: Mapping[str, object] = {}
        self._owner_process_id = os.getpid()
        self._request_ids = itertools.count()
        self._lock = threading.RLock()
        self._pending: dict[int, PendingRequest] = {}
        self._is_open = True
        self._lines: queue.SimpleQueue[bytes] = queue.SimpleQueue()
        self._reader = threading.Thread(target=self._read_output, daemon=True)
        self._reader.start()
        threading.Thread(target=self._write_input, daemon=True).start()

    def is_inherited(self) -> bool:
        """Return whether another process started the connection, and then forked this one."""
        return os.getpid() != self._owner_process_id

    def call_method(self, method: str, **parameters: object) -> Any:
        """Send a request and wait for its result. A parameter that is `None` counts as absent."""
        has_start = parameters.get("since") is not None
        if method == "subscribe" and has_start and self.notifications.has_reported_gap:
            explicit = {name: value for name, value in parameters.items() if value is not None}
            parameters = {**self._subscription_options, **explicit}
        request_id = next(self._request_ids)
        request = {"jsonrpc": "2.0", "id": request_id, "method": method, "params": parameters}
        line = json.dumps(request, ensure_ascii=False, separators=(",", ":"), allow_nan=False)
        encoded_line = line.encode() + b"\n"
        outcome: queue.SimpleQueue[Any] = queue.SimpleQueue()
        with self._lock:
            if not self._is_open:
                raise ProcessExitedError(f"cannot call {method}: cdg rpc has exited")
            self._pending[request_id] = PendingRequest(outcome, method, parameters)
            self._lines.put(encoded_line)
        if isinstance(result := outcome.get(), Exception):
            raise result
        return result

    def close(self) -> None:
        """End the input, and wait for the process to answer pending requests and exit."""
        if self.is_inherited() or self._process.returncode is not None:
            return
        self._end_input()
        self._reader.join()
        exit_status = self._process.wait()
        if exit_status == UNACKNOWLEDGED_EXIT_STATUS:
            raise CdgError("unavailable", "the store holds deltas that are not acknowledged")
        if exit_status != 0 and self._is_live:
            message = f"cdg rpc exited with status {exit_status}, so deltas may be unacknowledged"
            raise CdgError("unavailable", message)

    def _end_input(self) -> None:
        with self._lock:
            self._is_open = False
            self._lines.put(b"")

    def _write_input(self) -> None:
        # After a broken pipe, the reader fails the pending requests.
        with contextlib.suppress(BrokenPipeError):
            while remaining := memoryview(self._lines.get()):
                while remaining:
                    remaining = remaining[self._input.write(remaining) :]
        with fork_lock:
            _descriptors.remove(self._input.fileno())
            self._input.close()

    def _read_output(self) -> None:
        try:
            with open(self._output.fileno(), "rb", closefd=False) as lines:
                for line in lines:
                    # A killed process can leave a partial line.
                    if line.endswith(b"\n"):
                        self._dispatch_message(line)
        finally:
            self._end_input()
            for outcome, *_ in self._pending.values():
                outcome.put(ProcessExitedError("cdg rpc exited before it responded"))
            self.notifications.close()
            with fork_lock:
                _descriptors.remove(self._output.fileno())
                self._output.close()

    def _dispatch_message(self, line: bytes) -> None:
        message = json.loads(line)
        if "id" not in message:
            self.notifications.add_notification(message["params"], len(line))
            return
        outcome, method, parameters = self._pending.pop(message["id"])
        if error := message.get("error"):
            outcome.put(CdgError(error["data"]["kind"], error["message"]))
            return
        self._update_session_state(method, parameters)
        outcome.put(message["result"])

    def _update_session_state(self, method: str, parameters: Mapping[str, object]) -> None:
        """Record the effect of a successful request, even if its caller was interrupted."""
        if method in ("create_branch", "switch_branch") and parameters.get("switch") is not False:
            self.branch = str(parameters["branch"])
        elif method in ("connect", "disconnect"):
            self._is_live = method == "connect"
        elif method in ("subscribe", "unsubscribe"):
            self._subscription_options = parameters
            self.notifications.has_reported_gap = False
            if parameters.get("since") is not None:
                self.notifications.clear()
