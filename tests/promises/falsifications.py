"""Wrong answers, planted in a correct history, which the checker must reject."""

import json
from collections import Counter
from collections.abc import Callable

from checker import Json, ViolationError, check_history


def drop_character(result: Json) -> None:
    result["files"]["0.txt"] = result["files"]["0.txt"][1:]


def swap_characters(result: Json) -> None:
    first, second, *rest = result["files"]["0.txt"]
    result["files"]["0.txt"] = "".join([second, first, *rest])


def drop_message(result: Json) -> None:
    result["messages"].pop()


def replace_cause(result: Json) -> None:
    result["spans"][0]["message"] = "0000000000000000-00000000"


def clear_version(result: Json) -> None:
    result["version"] = []


FALSIFICATIONS: list[tuple[str, Callable[[Json], None]]] = [
    ("read_files", drop_character),
    ("read_files", swap_characters),
    ("list_messages", drop_message),
    ("blame_file", replace_cause),
    ("get_status", clear_version),
]


def reject_falsified_histories(events: list[Json]) -> Counter[str]:
    """Falsify answers of the first storm's final replica, and count the violated promises."""
    text = json.dumps([event for event in events if event.get("thread") == "ledger/storm-0"])
    promises: Counter[str] = Counter()
    for method, falsify_result in FALSIFICATIONS:
        calls = json.loads(text)
        falsify_result([call for call in calls if call["method"] == method][-1]["result"])
        try:
            check_history(calls, 0)
        except ViolationError as error:
            promises[f"falsified:{str(error).partition(':')[0]}"] += 1
        else:
            raise AssertionError(f"the checker has accepted {falsify_result.__name__}")
    return promises
