"""main replaces a function, and a fork inserts one before it. The conflict region omits the last
lines of one side, so keeping the other side gives a text with a surplus closing brace.

With --control, the functions end with different lines.
"""

import re

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster

BLOCK_PATTERN = re.compile(r"<<<<<<< [^\n]*\n(.*?)=======\n(.*?)>>>>>>> [^\n]*\n", re.DOTALL)


def format_function(name):
    return f"fn {name}() {{\n    run_{name}();\n}}{f' // {name}' * IS_CONTROL}\n"


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=1)
    base_text = format_function("parse")
    with cluster.open_replica("project/thread") as replica:
        replica.call_method("create_file", path="a.rs", text=base_text)
        replica.call_method("create_branch", branch="fork", switch=False)
        replica.call_method(
            "edit_file", path="a.rs", splices=[[0, len(base_text), format_function("decode")]]
        )
        replica.call_method(
            "edit_file", branch="fork", path="a.rs", splices=[[0, 0, format_function("render")]]
        )
        assert replica.call_method("merge_branch", branch="fork")["conflicts"]
        marked_text = replica.call_method("read_file", path="a.rs", conflict_markers=True)["text"]
    print(marked_text)
    side_texts = [BLOCK_PATTERN.sub(rf"\g<{group}>", marked_text) for group in [1, 2]]
    is_unbalanced = any(text.count("{") != text.count("}") for text in side_texts)
    return (
        not is_unbalanced,
        "each side to have matching braces, as both branches have",
        f"{side_texts}",
    )


run_check(check_behavior)
