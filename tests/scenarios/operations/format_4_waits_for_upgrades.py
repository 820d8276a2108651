"""A merge that needs format 4 must reach neither a cluster of version 3 nor a client of 0.3.1.

Both refusals name the missing upgrade, and all saved deltas arrive after it.
"""

# /// cases
# default = { duration_s = 6, needs = ["0.3.1"] }
# ///

import re
import ssl
import urllib.request

from support.case import run_comparison
from support.directories import (
    THREAD,
    create_repository,
    create_subagent_worktree,
    read_cluster_files,
    start_cluster,
)
from support.releases import select_release, upgrade_cluster


def assert_refusal(owner):
    result = owner.run_shell("cdg sync", check=False)
    assert result.returncode != 0 and "cdg cluster upgrade --finish" in result.stderr, result.stderr


def list_outdated_users(cluster):
    host, port = cluster.addresses[1].split(":")
    request = urllib.request.Request(
        f"https://{host}:{int(port) + 2}/metrics",
        headers={"Authorization": f"Bearer {cluster.variables['CDG_TOKEN']}"},
    )
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    text = urllib.request.urlopen(request, context=context).read().decode()
    return re.findall(r'^cdg_outdated_client_timestamp_seconds\{user="(.*)"', text, re.MULTILINE)


def compute_results():
    select_release("0.3.1")
    cluster = start_cluster()
    select_release("current")
    owner = create_repository("owner", {".gitignore": ".claude\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.run_edit_call("app.py", "value_8 ", "added = 1\nvalue_8 ")
    owner.run_shell("git commit -qam add; cdg sync")
    # Git deletes the added line in this worktree, so its merge revives that line.
    worktree = create_subagent_worktree(owner, "older")
    worktree.run_edit_call("app.py", "value_26 ", "committed ")
    worktree.run_shell_call("git commit -qam edit; git rebase -q --onto HEAD~2 HEAD~1")
    worktree.run_edit_call("app.py", "value_20 ", "merged ")
    owner.run_shell("cdg merge older")

    assert_refusal(owner)
    upgrade_cluster(cluster)
    assert_refusal(owner)
    assert list_outdated_users(cluster) == []
    select_release("0.3.1")
    cluster.write_messages(THREAD, ["before the finish"], "outdated")
    assert list_outdated_users(cluster) == ["admin"]
    select_release("current")
    cluster.run_command("cluster", "upgrade", "--finish")
    owner.run_shell("cdg sync")

    select_release("0.3.1")
    with cluster.open_replica(THREAD, "outdated") as replica:
        replica.call_method("append_message", role="user", text="after the finish")
    refusal = str(cluster.read_messages(THREAD, "outdated"))
    assert "upgrade cdg on this client" in refusal, refusal
    select_release("current")
    cluster.read_messages(THREAD, "outdated")
    texts = [text for text in cluster.read_messages(THREAD) if "finish" in text]
    text = read_cluster_files(cluster)["app.py"]
    return (
        (["before the finish", "after the finish"], owner.read_file("app.py"), True),
        (texts, text, "added = 1" in text and "merged " in text),
    )


run_comparison(compute_results)
