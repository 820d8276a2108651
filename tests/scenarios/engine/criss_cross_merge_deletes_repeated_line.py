"""A merge keeps a line that every branch has and that nobody deleted.

Two forks insert the same two lines into one function, and `main` merges one of them between the two
insertions, as in `third_merge_deletes_line_of_all_branches`. In addition, another function of
the file already has an equal line. The argument `checkouts` uses `cdg fork` and `cdg merge` instead
of RPC. --control: that other function has a different line.
"""

# /// cases
# default = { duration_s = 3 }
# checkouts = { duration_s = 10 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_check
from support.engine import create_checkout
from support.local_cluster import Cluster

THREAD_COUNT = 16
HEADER, LINE = "def delete_user(user):\n", "    check_access(user)\n"
OTHER_LINE = "    check_name(user)\n" if IS_CONTROL else LINE
TEXT = f"{HEADER}    erase(user)\n\n\ndef read_user(user):\n{OTHER_LINE}    return load(user)\n"


class RpcBranches:
    def __init__(self, cluster, index):
        self.call = cluster.open_replica(f"project/{index}").call_method
        self.call("create_file", path="a.py", text=TEXT)
        for branch in ("fork", "other"):
            self.call("create_branch", branch=branch, switch=False)

    def read_text(self, branch):
        return self.call("read_file", branch=branch, path="a.py")["text"]

    def insert_line(self, branch, line):
        self.call("edit_file", branch=branch, path="a.py", splices=[[len(HEADER), 0, line]])

    def merge_branch(self, source, target):
        """Return whether the merge has a conflict."""
        return bool(self.call("merge_branch", branch=source, into=target)["conflicts"])


class CheckoutBranches:
    def __init__(self, cluster, index):
        self.cluster = cluster
        self.directories = {b: ROOT / f"{b}-{index}" for b in ("main", "fork", "other")}
        main = create_checkout(cluster, {"a.py": TEXT}, f"project/{index}", f"main-{index}")
        for branch in ("fork", "other"):
            cluster.run_command("fork", self.directories[branch], "-b", branch, cwd=main)

    def read_text(self, branch):
        return (self.directories[branch] / "a.py").read_text()

    def insert_line(self, branch, line):
        text = self.read_text(branch).replace(HEADER, HEADER + line)
        (self.directories[branch] / "a.py").write_text(text)
        self.cluster.run_command("status", cwd=self.directories[branch])

    def merge_branch(self, source, target):
        directory = self.directories[target]
        return self.cluster.run_command("merge", source, cwd=directory, check=False).returncode != 0


def is_line_lost(branches):
    for branch in ("fork", "other"):
        branches.insert_line(branch, LINE)
    assert not branches.merge_branch("fork", "main")
    for branch in ("fork", "other"):
        branches.insert_line(branch, "    log(user)\n")
    has_conflicts = [branches.merge_branch("other", target) for target in ("main", "fork")]
    for branch in ("main", "fork", "other"):
        assert LINE in branches.read_text(branch).split("erase")[0]
    has_conflicts.append(branches.merge_branch("fork", "main"))
    is_lost = LINE not in branches.read_text("main").split("erase")[0]
    if is_lost:
        print(f"conflicts of the last 3 merges: {has_conflicts}; {branches.read_text('main')!r}")
    return is_lost


def check_promise():
    cluster = Cluster(node_count=1, shard_count=1)
    create_branches = CheckoutBranches if "checkouts" in sys.argv else RpcBranches
    count = sum(is_line_lost(create_branches(cluster, index)) for index in range(THREAD_COUNT))
    return count == 0, "the line in every thread", f"a loss in {count} of {THREAD_COUNT}"


run_check(check_promise)
