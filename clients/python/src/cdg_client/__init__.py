"""A typed client for `cdg rpc`."""

from .connection import CdgError, ErrorKind, ProcessExitedError
from .replica import Replica
from .results import (
    BlameSpan,
    ChangeSpan,
    Comment,
    Conflict,
    DeltaId,
    FileChange,
    FileLength,
    FileText,
    MergeResult,
    Message,
    Role,
    Splice,
    Status,
    SyncReport,
    Version,
    VersionChange,
)

__all__ = [
    "BlameSpan",
    "CdgError",
    "ChangeSpan",
    "Comment",
    "Conflict",
    "DeltaId",
    "ErrorKind",
    "FileChange",
    "FileLength",
    "FileText",
    "MergeResult",
    "Message",
    "ProcessExitedError",
    "Replica",
    "Role",
    "Splice",
    "Status",
    "SyncReport",
    "Version",
    "VersionChange",
]
