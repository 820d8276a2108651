"""The exceptions of the client."""

from typing import Literal

from .results import Version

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
        super().__init__(kind, message)
        self.kind = kind

    def __str__(self) -> str:
        return ": ".join(self.args)


class ProcessExitedError(Exception):
    """The process ended before it responded, so a write may or may not have been saved."""


class NotificationGapError(Exception):
    """The queue was full, so changes after the version `since` were dropped.

    `subscribe(since=error.since)` delivers them as one change, and keeps `branch` and `unit`.
    """

    def __init__(self, since: Version) -> None:
        super().__init__(since)
        self.since = since

    def __str__(self) -> str:
        return f"the notification queue overflowed after version {self.since}"
