"""Checks a recorded history. It derives each answer from the requests, with no merge algorithm."""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]
WRITE_METHODS = ("append_message", "create_file", "edit_file", "create_branch", "merge_branch")


class ViolationError(Exception):
    pass


def require_promise(condition: object, promise: str, event: Json, detail: object = "") -> None:
    if not condition:
        origin = [event.get(key) for key in ("method", "client", "thread", "end")]
        raise ViolationError(f"{promise}: {origin} {detail}")


@dataclass
class Write:
    """`ancestors` has one bit for each write of the thread, this one included."""

    event: Json
    ancestors: int
    delta_count: int
    path: str | None = None
    inserted: set[str] = field(default_factory=set)
    deleted: set[str] = field(default_factory=set)


class ThreadChecker:
    def __init__(self, events: list[Json], counts: Counter[str]) -> None:
        self.events, self.counts = events, counts
        self.writes: list[Write] = []
        self.ancestors_by_delta: dict[str, int] = {}
        self.causes: dict[str, str] = {}
        # The key is (path, the writes of that path in the version).
        self.texts: dict[tuple[str, int], str] = {}
        self.path_masks: dict[str, int] = defaultdict(int)

    def get_ancestors(self, version: list[str], event: Json) -> int:
        ancestors = 0
        for delta in version:
            require_promise(delta in self.ancestors_by_delta, "CausalDelivery", event, delta)
            ancestors |= self.ancestors_by_delta[delta]
        return ancestors

    def list_writes(self, mask: int) -> Iterator[Write]:
        return (self.writes[i] for i, bit in enumerate(reversed(f"{mask:b}")) if bit == "1")

    def get_text_key(self, path: str, version: list[str], event: Json) -> tuple[str, int]:
        return path, self.get_ancestors(version, event) & self.path_masks[path]

    def index_writes(self) -> None:
        """A write starts after each of its parents has started."""
        events = [event for event in self.events if event["method"] in WRITE_METHODS]
        for event in sorted(events, key=lambda event: event["start"]):
            parameters, bit = event["parameters"], 1 << len(self.writes)
            ancestors = self.get_ancestors(parameters["version"], event) | bit
            write = Write(event, ancestors, 1, parameters.get("path"))
            if event["method"] == "create_file":
                write.inserted, write.delta_count = set(parameters["text"]), 2
            elif event["method"] == "edit_file":
                write.inserted = {text for _, _, text in parameters["splices"]}
                write.delta_count = len(parameters["splices"])
            for minimum in (8, 65):
                self.counts[f"writes_with_{minimum}_parents"] += (
                    len(parameters["version"]) >= minimum
                )
            if write.path:
                self.path_masks[write.path] |= bit
                self.causes |= dict.fromkeys(write.inserted, parameters["cause"])
            (delta,) = event["result"]["version"]
            require_promise(delta not in self.ancestors_by_delta, "CausalDelivery", event, delta)
            self.ancestors_by_delta[delta] = ancestors
            self.writes.append(write)

    def add_text(self, key: tuple[str, int], text: str, event: Json) -> None:
        require_promise(self.texts.setdefault(key, text) == text, "Convergence", event, key[0])

    def index_texts(self) -> None:
        """Collect the texts of all reads, and those that each write must have produced."""
        for event in self.events:
            result = event["result"]
            if event["method"] in ("read_file", "read_files"):
                files = result.get("files")
                files = {event["parameters"]["path"]: result["text"]} if files is None else files
                ancestors = self.get_ancestors(result["version"], event)
                if event["method"] == "read_files":
                    paths = {path for path, mask in self.path_masks.items() if mask & ancestors}
                    require_promise(set(files) == paths, "CompleteState", event, "paths")
                for path, text in files.items():
                    self.add_text((path, ancestors & self.path_masks[path]), text, event)
                    self.counts["file_reads"] += 1
        for write in self.writes:
            if not write.path:
                continue
            event, parameters = write.event, write.event["parameters"]
            text = parameters.get("text")
            if text is None:
                base_key = self.get_text_key(write.path, parameters["version"], event)
                characters = list(self.texts[base_key])
                for offset, delete_count, character in parameters["splices"]:
                    write.deleted.update(characters[offset : offset + delete_count])
                    characters[offset : offset + delete_count] = character
                text = "".join(characters)
            self.add_text((write.path, write.ancestors & self.path_masks[write.path]), text, event)

    def check_texts(self) -> None:
        """Each text has its ancestors' characters, in the order of the path's last text."""
        origin = {"thread": self.events[0]["thread"]}
        last_keys = {key[0]: key for key in sorted(self.texts, key=lambda key: key[1].bit_count())}
        for (path, mask), text in self.texts.items():
            writes = list(self.list_writes(mask))
            expected = set().union(*(write.inserted for write in writes))
            expected.difference_update(*(write.deleted for write in writes))
            is_complete = len(text) == len(expected) and set(text) == expected
            require_promise(is_complete, "CompleteState", origin, path)
            last_text = self.texts[last_keys[path]]
            is_common = (expected & set(last_text)).__contains__
            is_ordered = list(filter(is_common, text)) == list(filter(is_common, last_text))
            require_promise(is_ordered, "Convergence", origin, f"the order of {path}")

    def check_answers(self) -> None:
        hashes: dict[int, str] = {}
        for event in self.events:
            method, parameters, result = event["method"], event["parameters"], event["result"]
            if method == "get_state_hash":
                known_hash = hashes.setdefault(
                    self.get_ancestors(result["version"], event), result["hash"]
                )
                require_promise(known_hash == result["hash"], "Convergence", event)
            elif method == "list_messages":
                expected = {
                    write.event["result"]["message"]: write.event["parameters"]["text"]
                    for write in self.list_writes(self.get_ancestors(result["version"], event))
                    if write.event["method"] == "append_message"
                }
                actual = [(message["message"], message["text"]) for message in result["messages"]]
                require_promise(sorted(actual) == sorted(expected.items()), "CompleteState", event)
            elif method == "get_message":
                write = self.writes[self.get_ancestors([result["message"]], event).bit_length() - 1]
                is_equal = result["text"] == write.event["parameters"]["text"]
                require_promise(
                    is_equal and result["author"] == write.event["user"], "CompleteState", event
                )
            elif method == "blame_file":
                version = parameters.get("version") or self.events[-2]["result"]["version"]
                text = self.texts[self.get_text_key(parameters["path"], version, event)]
                expected = [
                    self.causes[character] for character in text[: parameters.get("length")]
                ]
                actual = [s["message"] for s in result["spans"] for _ in range(s["length"])]
                require_promise(actual == expected, "Provenance", event)
            elif method == "get_status":
                view = result.get("head_view") or {}
                self.counts["statuses_with_used_view"] += bool(view.get("used_file_count"))
                require_promise(not view.get("has_mismatch"), "HeadViews", event)
                require_promise(not result["hash_mismatch_count"], "Convergence", event)

    def check_freshness(self) -> None:
        """A head covers its store's writes, and all that was acknowledged before its last sync."""
        saved: dict[str, int] = defaultdict(int)
        required: dict[str, int] = defaultdict(int)
        times, acknowledged = [float("-inf")], [0]
        own_masks: dict[str, int] = defaultdict(int)
        main_mask = 0
        for index, write in enumerate(self.writes):
            if write.event["branch"] == "main" and write.event["method"] != "create_branch":
                main_mask |= 1 << index
            own_masks[write.event["client"]] |= 1 << index
        for event in self.events:
            client, method, result = event["client"], event["method"], event["result"]
            mask = 0
            if method in WRITE_METHODS:
                saved[client] |= self.get_ancestors(result["version"], event)
            elif method == "sync":
                mask = saved[client]
                required[client] |= acknowledged[bisect.bisect_left(times, event["start"]) - 1]
            elif "version" in result and "version" not in event["parameters"]:
                # Each fork is merged later, and is then checked as a part of `main`.
                if event["branch"] != "main" or method == "switch_branch":
                    continue
                head = self.get_ancestors(result["version"], event)
                require_promise(not saved[client] & main_mask & ~head, "SavedDeltasSurvive", event)
                missing = [
                    write.event["result"]
                    for write in self.list_writes(required[client] & main_mask & ~head)
                ]
                require_promise(not missing, "AcknowledgedDeltasArrive", event, missing[:3])
                # A download counts as an acknowledgement.
                mask = (
                    head if result.get("unacknowledged_count") == 0 else head & ~own_masks[client]
                )
                if method == "get_status" and event["user"] == "reader":
                    delta_count = sum(write.delta_count for write in self.list_writes(head))
                    # A merge with conflicts writes an unknown number of further deltas.
                    has_conflict = any(w.event["result"].get("conflicts") for w in self.writes)
                    excess_count = result["delta_count"] - delta_count
                    is_correct = excess_count >= 0 if has_conflict else excess_count == 0
                    require_promise(is_correct, "CausalDelivery", event, excess_count)
            if mask & ~acknowledged[-1]:
                times.append(event["end"])
                acknowledged.append(acknowledged[-1] | mask)
        self.counts["acknowledged_deltas"] += sum(
            write.delta_count for write in self.list_writes(acknowledged[-1])
        )


def check_retention(events: list[Json], period_s: float, counts: Counter[str]) -> None:
    """An upload commits after its sync has started, and a refusal precedes its response."""
    upload_start = None
    for event in (event for event in events if event["method"] == "sync"):
        if "result" in event:
            upload_start = event["start"]
        elif event["error"]["data"]["kind"] != "unavailable":
            is_due = upload_start is not None and event["end"] - upload_start >= period_s
            require_promise(is_due, "Retention", event, event["error"])
            counts["expired_threads"] += 1


def check_audit(audit: Json, calls: list[Json]) -> None:
    """A download's event may be lost in a crash, so only its user and thread are checked."""
    syncs = [call for call in calls if call["method"] == "sync"]
    writers = {(c["user"], c["thread"]) for c in calls if c["method"] in WRITE_METHODS}
    uploaders = {
        (sync["user"], sync["thread"])
        for sync in syncs
        if sync["start"] > audit["since"] and sync.get("result", {}).get("uploaded_count")
    }
    actual: dict[str, set[tuple[str, str]]] = defaultdict(set)
    for event in audit["events"]:
        if event["thread"].startswith(("ledger/", "access/", "expiring/")):
            actual[event["action"]].add((event["user"], event["thread"]))
    missing = {pair for pair in uploaders - actual["write"] if not pair[1].startswith("secret-")}
    require_promise(not missing, "Audit", audit, f"no write event for {missing}")
    forbidden = {pair for pair in actual["write"] if pair[0] in ("guest", "revoked")}
    unexpected = (actual["write"] - writers) | forbidden
    unexpected |= actual["download"] - {(call["user"], call["thread"]) for call in calls}
    require_promise(not unexpected, "Audit", audit, f"unexpected events for {unexpected}")


def check_history(events: list[Json], retention_period_s: float) -> Counter[str]:
    """Raise ViolationError, or return how often each kind of event was checked."""
    events = sorted(events, key=lambda event: event["end"])
    counts = Counter(event.get("name", event["method"]) for event in events)
    calls = [event for event in events if "client" in event]
    calls_by_thread = defaultdict(list)
    for call in calls:
        calls_by_thread[call["thread"]].append(call)
    for thread, thread_calls in calls_by_thread.items():
        if thread.startswith("expiring/"):
            check_retention(thread_calls, retention_period_s, counts)
        elif thread.startswith("ledger/"):
            for call in (call for call in thread_calls if "error" in call):
                is_timeout = (
                    call["method"] == "sync" and call["error"]["data"]["kind"] == "unavailable"
                )
                require_promise(is_timeout, "Availability", call, call["error"])
                counts["sync_timeouts"] += 1
            checker = ThreadChecker([call for call in thread_calls if "result" in call], counts)
            checker.index_writes()
            checker.check_freshness()
            checker.index_texts()
            checker.check_texts()
            checker.check_answers()
    for event in events:
        if event["method"] == "forbidden_sync":
            is_refused = event["kind"] in ("unauthorized", "unavailable")
            require_promise(is_refused and not event["has_leak"], "Authorization", event)
        elif event["method"] == "redaction":
            for call in calls_by_thread[event["thread"]]:
                if call["method"] == "list_messages" and call["start"] > event["end"]:
                    filler, text = (message["text"] for message in call["result"]["messages"])
                    written_filler = calls_by_thread[event["thread"]][0]["parameters"]["text"]
                    require_promise(filler == written_filler, "CompleteState", call)
                    is_erased = text.startswith("key ") and event["secret"][:8] not in text
                    require_promise(is_erased, "Erasure", call, text)
        elif event["method"] == "audit":
            check_audit(event, calls)
        elif event["method"] == "final_state":
            for name in ("hash_mismatches", "head_view_mismatches", "cursor_mismatches"):
                require_promise(not event["metrics"].get(f"{name}_total"), "Metrics", event, name)
            require_promise(not event["secret_files"], "Erasure", event, event["secret_files"])
            require_promise(event["access_texts"] in ([], ["permitted"]), "Authorization", event)
    return counts
