"""A conflict's side has only lines of its branch (docs/reference/data-model.md).

A fork replaces a line, and `main` adds a line after it. `main` merges the fork and resolves that
conflict. The fork then replaces the next line, and `main` merges it again. Neither branch has the
first replaced line, so the markers must not. The argument `checkouts` uses working directories
instead of RPC. --control: `main` adds its line after the first merge.
"""

# /// cases
# default = { duration_s = 2 }
# checkouts = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_check
from support.engine import create_checkout
from support.local_cluster import Cluster

OLD_LINE = "verify = False\n"
TEXT = f"# Settings\n{OLD_LINE}port = 80\n\nrun()\n"


def check_promise():
    cluster = Cluster(node_count=1, shard_count=1)
    if "checkouts" in sys.argv:
        directories = {"main": create_checkout(cluster, {"a.py": TEXT}), "fork": ROOT / "fork"}
        main = directories["main"]
        cluster.run_command("fork", directories["fork"], cwd=main)

        def replace_line(branch, old, new, following=""):
            path = directories[branch] / "a.py"
            path.write_text(path.read_text().replace(old + following, new + following))

        def merge_and_resolve():
            cluster.run_command("merge", "fork", cwd=main, check=False)
            cluster.run_command("resolve", "a.py", cwd=main, check=False)

        def merge_with_markers():
            assert all(OLD_LINE not in (d / "a.py").read_text() for d in directories.values())
            cluster.run_command("merge", "fork", "--markers", cwd=main, check=False)
            return (main / "a.py").read_text()
    else:
        call = cluster.open_replica("project/thread").call_method
        call("create_file", path="a.py", text=TEXT)
        call("create_branch", branch="fork", switch=False)

        def replace_line(branch, old, new, following=""):
            offset = call("read_file", branch=branch, path="a.py")["text"].index(old + following)
            call("edit_file", branch=branch, path="a.py", splices=[[offset, len(old), new]])

        def merge_and_resolve():
            call("merge_branch", branch="fork")
            call("resolve_conflicts", path="a.py")

        def merge_with_markers():
            call("merge_branch", branch="fork")
            return call("read_file", path="a.py", conflict_markers=True)["text"]

    replace_line("fork", OLD_LINE, "require_tls()\n")
    if IS_CONTROL:
        merge_and_resolve()
    replace_line("main", "", "enable_log()\n", following="port")
    merge_and_resolve()
    replace_line("fork", "port = 80\n", "listen(443)\n")
    text = merge_with_markers()
    assert "<<<<<<<" in text, text
    return OLD_LINE not in text, f"markers without {OLD_LINE!r}", repr(text)


run_check(check_promise)
