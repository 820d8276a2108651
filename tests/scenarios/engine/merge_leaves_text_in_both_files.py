"""A merge keeps one of two equal files. Two other branches then edit the file that it may have
removed, at one position, and are merged in turn. Each added line must exist once.

Random actor IDs decide which file stays, so the case is repeated in several threads. With
--control, only one branch creates the file.
"""

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Replica

THREAD_COUNT, TEXT = 40, "one\ntwo\nthree\n"


def count_copies(thread_index):
    with Replica(ROOT / f"store-{thread_index}", "project/thread", {}) as replica:

        def write_as_new_actor(method, **parameters):
            replica.call_method("rotate_actor")
            replica.call_method(method, **parameters)

        replica.call_method("create_file", path="other", text="other\n")
        replica.call_method("create_branch", branch="first", switch=False)
        write_as_new_actor("create_file", branch="first", path="file", text=TEXT)
        write_as_new_actor("create_branch", branch="second", source="first", switch=False)
        if not IS_CONTROL:
            write_as_new_actor("create_file", path="file", text=TEXT)
        write_as_new_actor("merge_branch", branch="second")
        for branch in ("first", "second"):
            splices = [[len(TEXT), 0, f"{branch}\n"]]
            write_as_new_actor("edit_file", branch=branch, path="file", splices=splices)
            write_as_new_actor("merge_branch", branch=branch)
        return "".join(replica.call_method("read_files")["files"].values()).count("first")


def compute_results():
    return {"copy_counts": [1]}, {"copy_counts": sorted({*map(count_copies, range(THREAD_COUNT))})}


run_comparison(compute_results)
