"""One method for each method of `cdg rpc`."""

import os
from collections.abc import Sequence
from typing import Self, cast

from .connection import Connection
from .results import (
    BlameSpan,
    ChangeSpan,
    Comment,
    Conflict,
    DeltaId,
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


class Replica:
    """A `cdg rpc` process on branch `main` of a local store, which other replicas may share.

    `server`, `token` and `author` default to `CDG_SERVER`, `CDG_TOKEN` and `CDG_AUTHOR`. A write
    returns after its fsync. `version` defaults to the head of the current branch, and `cause` is
    the message that led to the write.
    """

    def __init__(
        self,
        store: str | os.PathLike[str],
        thread: str,
        *,
        author: str | None = None,
        server: str | None = None,
        token: str | None = None,
        executable: str = "cdg",
    ) -> None:
        settings = {"CDG_AUTHOR": author, "CDG_SERVER": server, "CDG_TOKEN": token}
        overrides = {name: value for name, value in settings.items() if value is not None}
        command = [executable, "rpc", f"--store={os.fspath(store)}", f"--thread={thread}"]
        self._connection = Connection(command, os.environ | overrides)
        self._call = self._connection.call_method

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._connection.close()

    def append_message(
        self,
        role: Role,
        text: str,
        *,
        parent: DeltaId | None = None,
        external_id: str | None = None,
    ) -> DeltaId:
        """Return the new message's ID, or that of an earlier message with `external_id`."""
        result = self._call(
            "append_message", role=role, text=text, parent=parent, external_id=external_id
        )
        return DeltaId(result["message"])

    def extend_message(self, message: DeltaId, text: str) -> Version:
        return self._call_for_version("extend_message", message=message, text=text)

    def get_message(self, message: DeltaId) -> Message:
        return cast(Message, self._call("get_message", message=message))

    def list_messages(
        self,
        *,
        version: Version | None = None,
        after: DeltaId | None = None,
        limit: int | None = None,
    ) -> list[Message]:
        result = self._call("list_messages", version=version, after=after, limit=limit)
        return cast(list[Message], result["messages"])

    def create_file(self, path: str, text: str, *, cause: DeltaId | None = None) -> Version:
        return self._call_for_version("create_file", path=path, text=text, cause=cause)

    def rename_file(self, path: str, to: str, *, cause: DeltaId | None = None) -> Version:
        return self._call_for_version("rename_file", path=path, to=to, cause=cause)

    def remove_file(self, path: str, *, cause: DeltaId | None = None) -> Version:
        return self._call_for_version("remove_file", path=path, cause=cause)

    def edit_file(
        self,
        path: str,
        splices: Sequence[Splice],
        *,
        cause: DeltaId | None = None,
        version: Version | None = None,
    ) -> FileLength:
        """Apply `splices` in order. Pass the `version` of the read that gave their offsets."""
        result = self._call("edit_file", path=path, splices=splices, cause=cause, version=version)
        return cast(FileLength, result)

    def stat_file(self, path: str, *, version: Version | None = None) -> FileLength:
        return cast(FileLength, self._call("stat_file", path=path, version=version))

    def read_file(self, path: str, *, version: Version | None = None) -> FileText:
        return cast(FileText, self._call("read_file", path=path, version=version))

    def read_files(self, *, version: Version | None = None) -> dict[str, str]:
        """Return the text of every text file, by path."""
        return cast(dict[str, str], self._call("read_files", version=version)["files"])

    def list_files(self, *, version: Version | None = None) -> list[str]:
        return cast(list[str], self._call("list_files", version=version)["paths"])

    def blame_file(
        self,
        path: str,
        *,
        offset: int = 0,
        length: int | None = None,
        version: Version | None = None,
    ) -> list[BlameSpan]:
        result = self._call("blame_file", path=path, offset=offset, length=length, version=version)
        return cast(list[BlameSpan], result["spans"])

    def list_changes(self, message: DeltaId, *, version: Version | None = None) -> list[ChangeSpan]:
        result = self._call("list_changes", message=message, version=version)
        return cast(list[ChangeSpan], result["spans"])

    def add_comment(
        self, path: str, offset: int, length: int, text: str, *, version: Version | None = None
    ) -> DeltaId:
        result = self._call(
            "add_comment", path=path, offset=offset, length=length, text=text, version=version
        )
        return DeltaId(result["comment"])

    def list_comments(
        self, *, path: str | None = None, version: Version | None = None
    ) -> list[Comment]:
        result = self._call("list_comments", path=path, version=version)
        return cast(list[Comment], result["comments"])

    def create_branch(
        self, branch: str, *, version: Version | None = None, cause: DeltaId | None = None
    ) -> Version:
        """Fork `branch` from `version` and switch to it."""
        return self._call_for_version("create_branch", branch=branch, version=version, cause=cause)

    def switch_branch(self, branch: str) -> Version:
        return self._call_for_version("switch_branch", branch=branch)

    def merge_branch(self, branch: str, *, cause: DeltaId | None = None) -> MergeResult:
        """Merge `branch` into the current branch."""
        return cast(MergeResult, self._call("merge_branch", branch=branch, cause=cause))

    def list_branches(self) -> list[str]:
        return cast(list[str], self._call("list_branches")["branches"])

    def list_conflicts(
        self, *, path: str | None = None, version: Version | None = None
    ) -> list[Conflict]:
        result = self._call("list_conflicts", path=path, version=version)
        return cast(list[Conflict], result["conflicts"])

    def resolve_conflicts(self, path: str, *, cause: DeltaId | None = None) -> Version:
        return self._call_for_version("resolve_conflicts", path=path, cause=cause)

    def rotate_actor(self) -> str:
        return cast(str, self._call("rotate_actor")["actor"])

    def sync(self, *, timeout_ms: int | None = None) -> SyncReport:
        """Upload and download everything. Other threads can keep calling in the meantime."""
        return cast(SyncReport, self._call("sync", timeout_ms=timeout_ms))

    def connect(self) -> None:
        self._call("connect")

    def disconnect(self) -> None:
        self._call("disconnect")

    def subscribe(self) -> None:
        """Queue each later change of the current head for `wait_for_change`."""
        self._call("subscribe")

    def wait_for_change(self, *, timeout_s: float | None = None) -> VersionChange:
        """Return the oldest queued change, or raise `TimeoutError` after `timeout_s`."""
        change = self._connection.wait_for_notification(timeout_s)
        for file in change["files"]:
            file["splices"] = [tuple(splice) for splice in file["splices"]]
        return cast(VersionChange, change)

    def get_status(self) -> Status:
        return cast(Status, self._call("get_status"))

    def get_state_hash(self, *, version: Version | None = None) -> str:
        return cast(str, self._call("get_state_hash", version=version)["hash"])

    def _call_for_version(self, method: str, **parameters: object) -> Version:
        return cast(Version, self._call(method, **parameters)["version"])
