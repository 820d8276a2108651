"""The keyword arguments that many methods share. `None` counts as absent."""

from typing import TypedDict

from .results import DeltaId, Unit, Version


class CallOptions(TypedDict, total=False):
    branch: str | None
    """The branch for this call, in place of the current one."""
    unit: Unit | None
    """The unit of offsets and lengths, in place of code points."""


class ReadOptions(CallOptions, total=False):
    version: Version | None
    """The version to read or to write at, in place of the branch's head."""


class WriteOptions(ReadOptions, total=False):
    request_id: str | None
    """Makes a repeated call on the same store and branch return the first result."""


class EditOptions(WriteOptions, total=False):
    cause: DeltaId | None
    """The message that led to the write."""


class MessageListOptions(ReadOptions, total=False):
    after: DeltaId | None
    limit: int | None
    timeout_ms: int | None
    """How long to wait for text that the store does not have yet."""


class PathListOptions(ReadOptions, total=False):
    after: str | None
    """The last path of the previous page."""
    limit: int | None


class ChangeListOptions(ReadOptions, total=False):
    skip: int | None
    limit: int | None


class CommentListOptions(ReadOptions, total=False):
    after: DeltaId | None
    limit: int | None
    path: str | None
