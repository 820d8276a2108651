"""One method for each method of `cdg rpc`."""

import functools
import os
from collections.abc import Sequence
from typing import Any, Self, Unpack, cast, overload

from .connection import Connection, fork_lock
from .options import (
    CallOptions,
    ChangeListOptions,
    CommentListOptions,
    EditOptions,
    MessageListOptions,
    PathListOptions,
    ReadOptions,
    WriteOptions,
)
from .results import (
    BlameSpan,
    ChangeSpan,
    Comment,
    CommentPage,
    Conflict,
    DeltaId,
    FileLength,
    FileText,
    MergeResult,
    Message,
    MessagePage,
    MessageResult,
    Role,
    Splice,
    Status,
    SyncReport,
    Unit,
    Until,
    Version,
    VersionChange,
)


class Replica:
    """A `cdg rpc` process on branch `main` of a local store, which other replicas may share.

    `server`, `token` and `author` default to `CDG_SERVER`, `CDG_TOKEN` and `CDG_AUTHOR`. A write
    returns after its fsync. In a forked child, the first call starts another `cdg rpc` process, on
    the same branch, disconnected and not subscribed.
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
        max_notification_bytes: int = 16 << 20,
    ) -> None:
        settings = {"CDG_AUTHOR": author, "CDG_SERVER": server, "CDG_TOKEN": token}
        overrides = {name: value for name, value in settings.items() if value is not None}
        command = [executable, "rpc", f"--store={os.path.realpath(store)}", f"--thread={thread}"]
        self._start_connection = functools.partial(
            Connection, command, os.environ | overrides, max_notification_bytes
        )
        self._connection = self._start_connection()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """End the process. After `connect`, raise `unavailable` if deltas stay unacknowledged."""
        self._connection.close()

    def get_process_id(self) -> int:
        """Return the PID of the `cdg rpc` process."""
        return self._get_connection().process_id

    def call_method(self, method: str, /, **parameters: object) -> Any:
        """Call any method of `cdg rpc`, and return its whole result."""
        return self._get_connection().call_method(method, **parameters)

    def append_message(
        self,
        role: Role,
        text: str,
        *,
        parent: DeltaId | None = None,
        external_id: str | None = None,
        **options: Unpack[WriteOptions],
    ) -> DeltaId:
        """Return the new message's ID, or that of an ancestor with `external_id`."""
        result = self.ensure_message(role, text, parent=parent, external_id=external_id, **options)
        return result["message"]

    def ensure_message(
        self,
        role: Role,
        text: str,
        *,
        external_id: str | None,
        parent: DeltaId | None = None,
        **options: Unpack[WriteOptions],
    ) -> MessageResult:
        """Do what `append_message` does, and also say whether the message was created."""
        result = self.call_method(
            "append_message",
            role=role,
            text=text,
            parent=parent,
            external_id=external_id,
            **options,
        )
        return cast(MessageResult, result)

    def extend_message(
        self, message: DeltaId, text: str, **options: Unpack[WriteOptions]
    ) -> Version:
        return self._call_for_version("extend_message", message=message, text=text, **options)

    def get_message(
        self, message: DeltaId, *, timeout_ms: int | None = None, **options: Unpack[CallOptions]
    ) -> Message:
        result = self.call_method("get_message", message=message, timeout_ms=timeout_ms, **options)
        return cast(Message, result)

    @overload
    def list_messages(
        self, *, since: None = None, **options: Unpack[MessageListOptions]
    ) -> list[Message]: ...

    @overload
    def list_messages(
        self, *, since: Version, **options: Unpack[MessageListOptions]
    ) -> MessagePage: ...

    def list_messages(
        self, *, since: Version | None = None, **options: Unpack[MessageListOptions]
    ) -> list[Message] | MessagePage:
        """With `since`, return what changed after it, and the version to pass next time."""
        page = cast(MessagePage, self.call_method("list_messages", since=since, **options))
        return page["messages"] if since is None else page

    def create_file(self, path: str, text: str, **options: Unpack[EditOptions]) -> Version:
        return self._call_for_version("create_file", path=path, text=text, **options)

    def rename_file(self, path: str, to: str, **options: Unpack[EditOptions]) -> Version:
        return self._call_for_version("rename_file", path=path, to=to, **options)

    def remove_file(self, path: str, **options: Unpack[EditOptions]) -> Version:
        return self._call_for_version("remove_file", path=path, **options)

    def edit_file(
        self, path: str, splices: Sequence[Splice], **options: Unpack[EditOptions]
    ) -> FileLength:
        """Apply `splices` in order. Pass the `version` of the read that gave their offsets."""
        result = self.call_method("edit_file", path=path, splices=splices, **options)
        return cast(FileLength, result)

    def stat_file(self, path: str, **options: Unpack[ReadOptions]) -> FileLength:
        return cast(FileLength, self.call_method("stat_file", path=path, **options))

    def read_file(
        self, path: str, *, conflict_markers: bool = False, **options: Unpack[ReadOptions]
    ) -> FileText:
        result = self.call_method(
            "read_file", path=path, conflict_markers=conflict_markers, **options
        )
        return cast(FileText, result)

    def read_files(self, **options: Unpack[PathListOptions]) -> dict[str, str]:
        """Return the text of every text file, by path."""
        return cast(dict[str, str], self.call_method("read_files", **options)["files"])

    def list_files(self, **options: Unpack[PathListOptions]) -> list[str]:
        return cast(list[str], self.call_method("list_files", **options)["paths"])

    def blame_file(
        self,
        path: str,
        *,
        offset: int = 0,
        length: int | None = None,
        limit: int | None = None,
        **options: Unpack[ReadOptions],
    ) -> list[BlameSpan]:
        result = self.call_method(
            "blame_file", path=path, offset=offset, length=length, limit=limit, **options
        )
        return cast(list[BlameSpan], result["spans"])

    def list_changes(
        self, message: DeltaId, **options: Unpack[ChangeListOptions]
    ) -> list[ChangeSpan]:
        result = self.call_method("list_changes", message=message, **options)
        return cast(list[ChangeSpan], result["spans"])

    def add_comment(
        self, path: str, offset: int, length: int, text: str, **options: Unpack[EditOptions]
    ) -> DeltaId:
        result = self.call_method(
            "add_comment", path=path, offset=offset, length=length, text=text, **options
        )
        return DeltaId(result["comment"])

    @overload
    def list_comments(
        self, *, since: None = None, **options: Unpack[CommentListOptions]
    ) -> list[Comment]: ...

    @overload
    def list_comments(
        self, *, since: Version, **options: Unpack[CommentListOptions]
    ) -> CommentPage: ...

    def list_comments(
        self, *, since: Version | None = None, **options: Unpack[CommentListOptions]
    ) -> list[Comment] | CommentPage:
        """With `since`, return the comments after it, and the version to pass next time."""
        page = cast(CommentPage, self.call_method("list_comments", since=since, **options))
        return page["comments"] if since is None else page

    def create_branch(
        self,
        branch: str,
        *,
        source: str | None = None,
        version: Version | None = None,
        switch: bool = True,
        cause: DeltaId | None = None,
        request_id: str | None = None,
    ) -> Version:
        """Fork `branch` from `version`, else from the head of `source` or the current branch."""
        return self._call_for_version(
            "create_branch",
            branch=branch,
            source=source,
            version=version,
            switch=switch,
            cause=cause,
            request_id=request_id,
        )

    def switch_branch(self, branch: str) -> Version:
        return self._call_for_version("switch_branch", branch=branch)

    def merge_branch(
        self,
        branch: str,
        *,
        into: str | None = None,
        cause: DeltaId | None = None,
        request_id: str | None = None,
        unit: Unit | None = None,
    ) -> MergeResult:
        """Merge `branch` into the branch `into`, or else into the current one."""
        result = self.call_method(
            "merge_branch", branch=branch, into=into, cause=cause, request_id=request_id, unit=unit
        )
        return cast(MergeResult, result)

    def list_branches(
        self, *, after: str | None = None, limit: int | None = None, **options: Unpack[CallOptions]
    ) -> list[str]:
        result = self.call_method("list_branches", after=after, limit=limit, **options)
        return cast(list[str], result["branches"])

    def list_conflicts(
        self,
        *,
        path: str | None = None,
        skip: int = 0,
        limit: int | None = None,
        details: bool = False,
        timeout_ms: int | None = None,
        **options: Unpack[ReadOptions],
    ) -> list[Conflict]:
        result = self.call_method(
            "list_conflicts",
            path=path,
            skip=skip,
            limit=limit,
            details=details,
            timeout_ms=timeout_ms,
            **options,
        )
        return cast(list[Conflict], result["conflicts"])

    def resolve_conflicts(self, path: str, **options: Unpack[EditOptions]) -> Version:
        return self._call_for_version("resolve_conflicts", path=path, **options)

    def rotate_actor(self, **options: Unpack[CallOptions]) -> str:
        return cast(str, self.call_method("rotate_actor", **options)["actor"])

    def sync(
        self,
        *,
        until: Until | None = None,
        timeout_ms: int | None = None,
        wait_for_snapshots: bool | None = None,
        adopt_cluster: bool | None = None,
    ) -> SyncReport:
        """Upload and download. Other threads can keep calling in the meantime."""
        result = self.call_method(
            "sync",
            until=until,
            timeout_ms=timeout_ms,
            wait_for_snapshots=wait_for_snapshots,
            adopt_cluster=adopt_cluster,
        )
        return cast(SyncReport, result)

    def connect(self, *, until: Until | None = None) -> None:
        self.call_method("connect", until=until)

    def disconnect(self) -> None:
        self.call_method("disconnect")

    def subscribe(self, *, since: Version | None = None, **options: Unpack[CallOptions]) -> None:
        """Queue each later change of the head for `wait_for_change`.

        With `since`, the queue restarts with one change from that version to the head.
        """
        self.call_method("subscribe", since=since, **options)

    def unsubscribe(self) -> None:
        self.call_method("unsubscribe")

    def wait_for_change(self, *, timeout_s: float | None = None) -> VersionChange:
        """Return the oldest queued change, or raise `TimeoutError` or `NotificationGapError`."""
        change = self._get_connection().notifications.wait_for_notification(timeout_s)
        for file in change["files"]:
            file["splices"] = [tuple(splice) for splice in file["splices"]]
        return cast(VersionChange, change)

    def get_status(self, **options: Unpack[CallOptions]) -> Status:
        return cast(Status, self.call_method("get_status", **options))

    def get_state_hash(
        self, *, timeout_ms: int | None = None, **options: Unpack[ReadOptions]
    ) -> str:
        result = self.call_method("get_state_hash", timeout_ms=timeout_ms, **options)
        return cast(str, result["hash"])

    def _get_connection(self) -> Connection:
        if self._connection.is_inherited():
            with fork_lock:
                if self._connection.is_inherited():
                    connection = self._start_connection()
                    connection.call_method("switch_branch", branch=self._connection.branch)
                    self._connection = connection
        return self._connection

    def _call_for_version(self, method: str, **parameters: object) -> Version:
        return cast(Version, self.call_method(method, **parameters)["version"])
