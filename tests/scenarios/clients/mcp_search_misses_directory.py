"""The MCP tool `search` finds the prompts that `cdg search --path` finds.

Each path names the directory of an edited file. With --control, the only path is `src`.
"""

# /// cases
# default = { duration_s = 6, failure = 'got ..src/.: \[\]' }
# ///

import json
import subprocess

from support.case import CDG, IS_CONTROL, run_comparison, wait_until
from support.directories import THREAD, create_repository, start_cluster

PATHS = ["src"] if IS_CONTROL else ["src/", "./src", "./src/tax.py", "."]


def call_search_tool(directory, path):
    client = {"name": "agent", "version": "1"}
    options = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client}
    call = {"name": "search", "arguments": {"path": path}}
    with subprocess.Popen(
        [CDG, "mcp"], cwd=directory.root, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as server:
        for message in (
            {"id": 1, "method": "initialize", "params": options},
            {"method": "notifications/initialized"},
            {"id": 2, "method": "tools/call", "params": call},
        ):
            print(json.dumps({"jsonrpc": "2.0", **message}), file=server.stdin, flush=True)
            if "id" in message:
                response = json.loads(server.stdout.readline())
    return response["result"]["structuredContent"]


def list_texts(result):
    return [prompt["text"] for prompt in result["prompts"]]


def compute_results():
    start_cluster()
    owner = create_repository("owner", {"src/tax.py": "RATE = 1\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Raise the rate")
    owner.run_edit_call("src/tax.py", "1", "2")
    owner.run_shell("cdg sync")
    assert wait_until(lambda: owner.run_json("search", "--path", "src")["prompts"])
    return (
        {path: list_texts(owner.run_json("search", "--path", path)) for path in PATHS},
        {path: list_texts(call_search_tool(owner, path)) for path in PATHS},
    )


run_comparison(compute_results)
