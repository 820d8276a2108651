"""A bounded queue of `version_changed` notifications."""

import threading
from collections import deque
from typing import Any

from .errors import NotificationGapError, ProcessExitedError
from .results import Version


class NotificationQueue:
    """Once it holds `max_bytes`, it drops notifications until the reader has reached that gap."""

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        self._changed = threading.Condition()
        self._entries: deque[tuple[Any, int]] = deque()
        self._byte_count = 0
        self._gap_version: Version | None = None
        self._is_closed = False
        self.has_reported_gap = False

    def add_notification(self, parameters: Any, byte_count: int) -> None:
        with self._changed:
            if self._gap_version is None and self._entries and self._byte_count >= self._max_bytes:
                self._gap_version = parameters["previous_version"]
            if self._gap_version is None:
                self._entries.append((parameters, byte_count))
                self._byte_count += byte_count
            self._changed.notify_all()

    def wait_for_notification(self, timeout_s: float | None) -> Any:
        """Return the parameters of the oldest unread notification."""
        with self._changed:
            self._changed.wait_for(
                lambda: self._entries or self._gap_version is not None or self._is_closed, timeout_s
            )
            if self._entries:
                parameters, byte_count = self._entries.popleft()
                self._byte_count -= byte_count
                return parameters
            gap_version, self._gap_version = self._gap_version, None
            if gap_version is not None:
                self.has_reported_gap = True
                raise NotificationGapError(gap_version)
            if self._is_closed:
                raise ProcessExitedError("cdg rpc has exited")
            raise TimeoutError(f"no notification within {timeout_s} s")

    def clear(self) -> None:
        with self._changed:
            self._entries.clear()
            self._byte_count, self._gap_version = 0, None

    def close(self) -> None:
        with self._changed:
            self._is_closed = True
            self._changed.notify_all()
