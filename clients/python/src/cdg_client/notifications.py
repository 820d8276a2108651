"""A bounded queue of `version_changed` notifications."""

import contextlib
import queue
import threading
import time
from collections import deque
from typing import Any

from .errors import NotificationGapError, ProcessExitedError
from .results import Version


class NotificationQueue:
    """Once it holds `max_bytes`, it drops notifications until the reader has reached that gap."""

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        # An interrupt can leave the lock of a `Condition` held, because Python code takes it.
        self._lock = threading.Lock()
        self._wakeups: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._entries: deque[tuple[Any, int]] = deque()
        self._byte_count = 0
        self._gap_version: Version | None = None
        self._is_closed = False
        self.has_reported_gap = False

    def add_notification(self, parameters: Any, byte_count: int) -> None:
        with self._lock:
            if self._gap_version is None and self._entries and self._byte_count >= self._max_bytes:
                self._gap_version = parameters["previous_version"]
            if self._gap_version is None:
                self._entries.append((parameters, byte_count))
                self._byte_count += byte_count
            self._wake_reader()

    def wait_for_notification(self, timeout_s: float | None) -> Any:
        """Return the parameters of the oldest unread notification."""
        deadline = None if timeout_s is None else time.monotonic() + timeout_s
        while True:
            with self._lock:
                if self._entries or self._gap_version is not None or self._is_closed:
                    # Another thread may be waiting too.
                    self._wake_reader()
                    return self._take_notification()
            remaining_s = None if deadline is None else deadline - time.monotonic()
            if remaining_s is not None and remaining_s <= 0:
                raise TimeoutError(f"no notification within {timeout_s} s")
            with contextlib.suppress(queue.Empty):
                self._wakeups.get(timeout=remaining_s)

    def _take_notification(self) -> Any:
        if self._entries:
            parameters, byte_count = self._entries.popleft()
            self._byte_count -= byte_count
            return parameters
        gap_version, self._gap_version = self._gap_version, None
        if gap_version is not None:
            self.has_reported_gap = True
            raise NotificationGapError(gap_version)
        raise ProcessExitedError("cdg rpc has exited")

    def _wake_reader(self) -> None:
        if self._wakeups.empty():
            self._wakeups.put(None)

    def clear(self) -> None:
        with self._lock:
            self._entries.clear()
            self._byte_count, self._gap_version = 0, None

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            self._wake_reader()
