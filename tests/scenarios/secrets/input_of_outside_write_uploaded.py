"""The input of a call must be omitted if it writes a private file beyond this directory's own
ignored files.

outside: shell calls and a file tool of an MCP server write files outside the thread. nested:
shell calls rewrite the ignored `.env` of a subagent's git worktree and of a nested repository.
--control runs the same calls on this directory's `.env`.
"""

import sys
from pathlib import Path

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import Checkout


def compute_results():
    cluster = Cluster(node_count=1)
    alice = Checkout(
        "alice",
        cluster.variables,
        {"main.py": "import os\n", ".gitignore": ".env\n.claude/worktrees/\nplugin/\n"},
    )
    alice.run_cdg("init", "--thread", "shop/setup")
    alice.run_cdg("fork", "../fork")
    alice.run_shell(
        "git worktree add -q .claude/worktrees/task && git init -q plugin && echo .env > "
        "plugin/.gitignore"
    )
    for path in [".env", ".claude/worktrees/task/.env", "plugin/.env"]:
        alice.write_file(path, "DSN=none\n")

    def select_path(path):
        return str(alice.root / ".env") if IS_CONTROL else str(path)

    alice.send_hook("UserPromptSubmit", prompt="Configure the database")
    if sys.argv[1] == "outside":
        alice.run_shell_call(f"echo 'db:5432:shop:app:SampleValue1' >> {select_path('~/.pgpass')}")
        alice.run_shell_call(
            f"cat > {select_path(ROOT / 'home/service.conf')} <<EOF\nSampleValue2\nEOF"
        )
        alice.run_shell_call(f"echo DSN=SampleValue3 >> {select_path('../fork/.env')}")
        path = select_path(ROOT / "home/other.conf")
        alice.run_tool_call(
            "mcp__filesystem__write_file",
            {"path": path, "content": "SampleValue4"},
            lambda: Path(path).write_text("SampleValue4"),
        )
    else:
        alice.run_shell_call(
            f"sed -i 's/=.*/=SampleValue5/' {select_path('.claude/worktrees/task/.env')}"
        )
        alice.run_shell_call(f"sed -i 's/=.*/=SampleValue6/' {select_path('plugin/.env')}")
    alice.send_hook("Stop")
    alice.run_cdg("sync")
    texts = cluster.read_messages("shop/setup")
    assert "Configure the database" in texts
    return [], [
        f"SampleValue{number}" for number in range(1, 7) if f"SampleValue{number}" in str(texts)
    ]


run_comparison(compute_results)
