"""The types of parameters and results. Offsets count code points, as `str` indexes do."""

from typing import Literal, NewType, NotRequired, TypedDict

DeltaId = NewType("DeltaId", str)
Version = list[DeltaId]
Role = Literal["user", "assistant", "tool", "system"]
Certainty = Literal["exact", "inferred", "unknown"]
Unit = Literal["utf8", "utf16"]
Until = Literal["files", "complete"]
Splice = tuple[int, int, str]
"""An offset, the number of characters to delete there, and the text to insert."""


class Message(TypedDict):
    message: DeltaId
    role: Role
    text: str
    parent: DeltaId | None
    author: str
    time: int
    relayed_by: NotRequired[str]
    restored_by: NotRequired[str]


class MessagePage(TypedDict):
    messages: list[Message]
    version: Version


class MessageResult(TypedDict):
    message: DeltaId
    created: bool
    version: Version


class FileLength(TypedDict):
    length: int
    version: Version


class FileText(TypedDict):
    text: str
    version: Version


class BlameOrigin(TypedDict):
    delta: DeltaId
    message: DeltaId
    certainty: Certainty
    is_foreign: bool


class BlameSpan(TypedDict):
    offset: int
    length: int
    delta: DeltaId
    message: DeltaId
    certainty: Certainty
    origin: NotRequired[BlameOrigin]


class ChangeSpan(TypedDict):
    path: str
    offset: int
    length: int


class Comment(TypedDict):
    comment: DeltaId
    path: str
    offset: int
    length: int
    text: str
    author: str
    deleted_text: NotRequired[str]
    relayed_by: NotRequired[str]
    restored_by: NotRequired[str]


class CommentPage(TypedDict):
    comments: list[Comment]
    version: Version


class ConflictSide(TypedDict):
    delta: DeltaId
    message: DeltaId
    author: str
    branch: str
    line: int | None
    text: str | None
    relayed_by: NotRequired[str]
    restored_by: NotRequired[str]


class ConflictDetail(TypedDict):
    line: int | None
    merged: str | None
    base: str | None
    sides: list[ConflictSide]


class Conflict(TypedDict):
    kind: Literal["overlap", "rename", "path_collision", "edit_remove", "binary"]
    path: str
    messages: list[DeltaId]
    offset: NotRequired[int]
    length: NotRequired[int]
    details: NotRequired[ConflictDetail]


class MergeResult(TypedDict):
    version: Version
    conflicts: list[Conflict]


class SyncReport(TypedDict):
    uploaded_count: int
    downloaded_count: int
    bytes_sent: int
    bytes_received: int
    is_erasure_pending: bool


class HeadViewStatus(TypedDict):
    is_available: bool
    used_file_count: int
    unconfirmed_file_count: int
    has_mismatch: bool


class Status(TypedDict):
    branch: str
    version: Version
    delta_count: int
    unacknowledged_count: int
    pending_transcript_bytes: int
    connected: bool
    sync_error: str | None
    hash_mismatch_count: int
    head_view: NotRequired[HeadViewStatus]


class FileChange(TypedDict):
    path: str
    old_path: str | None
    removed: bool
    binary: NotRequired[bool]
    splices: list[Splice]


class VersionChange(TypedDict):
    branch: str
    version: Version
    previous_version: Version
    redacted: bool
    files: list[FileChange]
