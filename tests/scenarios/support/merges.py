"""Repeats a merge in several threads, because random actor IDs decide which duplicate stays."""

import collections

from support.case import run_check
from support.local_cluster import Cluster

THREAD_COUNT = 24
BASE_TEXT = "import os\nLIMIT = 1\n\nmain()\n"


class BranchEditor:
    def __init__(self, replica):
        self.call_method = replica.call_method

    def find_offset(self, branch, text, path="a.py"):
        return self.call_method("read_file", branch=branch, path=path)["text"].index(text)

    def replace_text(self, branch, old_text, new_text):
        self.call_method(
            "edit_file",
            branch=branch,
            path="a.py",
            splices=[[self.find_offset(branch, old_text), len(old_text), new_text]],
        )

    def insert_after(self, branch, anchor_text, new_text):
        self.call_method(
            "edit_file",
            branch=branch,
            path="a.py",
            splices=[[self.find_offset(branch, anchor_text) + len(anchor_text), 0, new_text]],
        )

    def merge_branch(self, source="fork", target="main"):
        return [
            conflict["kind"]
            for conflict in self.call_method("merge_branch", branch=source, into=target)[
                "conflicts"
            ]
        ]


def run_merge_scenario(write_history, read_outcome, expected_outcome):
    """Run write_history(editor) in each thread, and compare read_outcome(replica) of a new
    replica with expected_outcome.
    """

    def check_behavior():
        cluster, outcomes = Cluster(node_count=1, shard_count=1), collections.Counter()
        for index in range(THREAD_COUNT):
            with cluster.open_replica(f"project/thread-{index}") as replica:
                replica.call_method("create_file", path="a.py", text=BASE_TEXT)
                replica.call_method("create_branch", branch="fork", switch=False)
                write_history(BranchEditor(replica))
                replica.call_method("sync")
            with cluster.open_replica(f"project/thread-{index}") as replica:
                replica.call_method("sync")
                outcomes[repr(read_outcome(replica))] += 1
        return (
            set(outcomes) == {repr(expected_outcome)},
            f"{expected_outcome!r} in {THREAD_COUNT} threads",
            f"{dict(outcomes)}",
        )

    run_check(check_behavior)
