"""Gemini CLI offers the model the parameter `wait_for_previous` on each MCP tool, and passes it to
the server. `cdg mcp` must answer such a call.

--control omits the parameter.
"""

# /// cases
# default = { duration_s = 1, failure = 'got .*unknown field `wait_for_previous`' }
# ///

import json
import subprocess

from support.case import CDG, IS_CONTROL, run_check
from support.directories import THREAD, create_old_repository


def check_case():
    checkout = create_old_repository("shop")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    server = subprocess.Popen(
        [CDG, "mcp"], cwd=checkout.root, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )

    def send_message(method, **fields):
        print(
            json.dumps({"jsonrpc": "2.0", "method": method} | fields), file=server.stdin, flush=True
        )
        return json.loads(server.stdout.readline()) if "id" in fields else None

    client = {"name": "gemini-cli-mcp-client", "version": "0.72.0"}
    parameters = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client}
    send_message("initialize", id=1, params=parameters)
    send_message("notifications/initialized")
    arguments = {"path": "app.py", "line": 1} | ({} if IS_CONTROL else {"wait_for_previous": True})
    response = send_message("tools/call", id=2, params={"name": "blame", "arguments": arguments})
    blame = response.get("result", {}).get("structuredContent") or {}
    return blame.get("author") == "git", "the blame of app.py:1", str(response)[:300]


run_check(check_case)
