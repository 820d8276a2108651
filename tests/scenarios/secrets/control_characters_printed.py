"""A teammate's path and prompt hold ESC, the C1 control CSI and a right-to-left override. No
command may print them unescaped. --control uses plain names.
"""

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

CHARACTERS = "\x1b\x9b\u202e"
SUFFIX = "" if IS_CONTROL else "\x1b[31m\x9b31m\u202e"


def compute_results():
    cluster, path = Cluster(node_count=1), f"notes{SUFFIX}.txt"
    alice = Checkout("alice", cluster.variables, {path: "one\n"})
    target = Checkout("target", cluster.variables, origin=alice)
    target.write_file(path, "two\n")
    target.run_shell("git commit -qam two")
    alice.run_cdg("init", "--thread", "shop/names")
    alice.send_hook("UserPromptSubmit", prompt=f"hello {SUFFIX}")
    alice.write_file(path, "three\n")
    alice.run_cdg("sync")
    assert wait_until(lambda: "shop/names" in alice.run_cdg("search", "hello").stdout)
    unescaped = {}
    for command in [
        "export git --repository ../target",
        "search hello",
        "search hello --json",
        "threads",
        "threads --json",
        "redact --text three --dry-run --json",
    ]:
        result = alice.run_cdg(*command.split(), check=False)
        if found := [
            f"U+{ord(character):04X}"
            for character in CHARACTERS
            if character in result.stdout + result.stderr
        ]:
            unescaped[command] = found
    return {}, unescaped


run_comparison(compute_results)
