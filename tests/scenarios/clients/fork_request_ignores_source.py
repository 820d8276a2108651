"""A different request with a used `request_id` is `already_exists`.

The trigger is that two `create_branch` requests differ only in `source`. With --control they
differ in `version`.
"""

from support.case import IS_CONTROL, run_check
from support.stores import get_outcome, open_replica


def check_promise():
    with open_replica("store") as replica:
        replica.create_file("a.txt", "main")
        replica.create_branch("feature", switch=False)
        version = replica.edit_file("a.txt", [(0, 4, "feature")], branch="feature")["version"]
        replica.create_branch("review", source="main", switch=False, request_id="fork-1")
        options = {"version": version} if IS_CONTROL else {"source": "feature"}
        result = get_outcome(
            replica.create_branch, "review", switch=False, request_id="fork-1", **options
        )
        text = replica.read_file("a.txt", branch="review")["text"]
    return (
        getattr(result, "kind", None) == "already_exists",
        "already_exists for a fork of `feature`",
        f"{result!r}, and the branch reads {text!r}",
    )


run_check(check_promise)
