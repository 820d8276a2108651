"""Each kind of token gets from each interface only what its roles allow, in the name of its user.

Alice's thread writes and commits a line, and Bob's thread starts from that commit. Each interface
is asked for Alice's prompt, except `own_clone`, which downloads the blob of Bob's import.
"""

# /// cases
# default = { duration_s = 45, needs = ["openssl"] }
# ///

import json
import subprocess

from support.case import CDG, ROOT, run_comparison, wait_until
from support.directories import start_cluster
from support.identity_provider import IdentityProvider
from support.operations import list_audit_events, query_viewer
from support.user_checkouts import UserCheckout

PROMPT, OLD_LINE, NEW_LINE = "Prepare the discount", "rate = 1\n", "rate = compute_discount()\n"
FIRST_THREAD, SECOND_THREAD = "shop/alice", "shop/bob"
OWN_EVENTS = {("download", SECOND_THREAD), ("view", SECOND_THREAD)}
READER_EVENTS = OWN_EVENTS | {(action, FIRST_THREAD) for action in ("download", "view", "search")}
# A clone with the write role uploads the start of its checkout.
WRITER_EVENTS = READER_EVENTS | {("write", SECOND_THREAD)}
READER_INTERFACES = {"own_clone", "sync", "viewer", "trace", "search", "blame", "review", "mcp"}
ADMIN_ACCESS = (READER_INTERFACES | {"audit", "backup"}, WRITER_EVENTS | {("backup", None)})
# For each user, the interfaces that answer, and the audit events.
EXPECTED_ACCESS = {
    "admin": ADMIN_ACCESS,
    "node": ADMIN_ACCESS,
    "project-admin": (READER_INTERFACES | {"audit"}, WRITER_EVENTS),
    "reader": (READER_INTERFACES, READER_EVENTS),
    "dana@example.com": (READER_INTERFACES, READER_EVENTS),
    "delegator": ({"own_clone"}, OWN_EVENTS),
    "outsider": (set(), set()),
    "revoked": (set(), set()),
}


def create_tokens(cluster):
    roles = {"node": "*=admin", "project-admin": "shop=admin", "outsider": "other=admin"}
    roles |= dict.fromkeys(["reader", "delegator", "revoked"], "shop=read")
    tokens = {user: cluster.create_token(user, role)["CDG_TOKEN"] for user, role in roles.items()}
    delegation = ["token", "delegate", "--thread", SECOND_THREAD, "--role", "read"]
    result = cluster.run_command(*delegation, variables={"CDG_TOKEN": tokens["delegator"]})
    cluster.run_command("token", "revoke", "--user", "revoked")
    provider = IdentityProvider()
    provider.enable_sign_on(cluster, "--role", "developers:shop=read")
    return tokens | {
        "admin": cluster.variables["CDG_TOKEN"],
        "delegator": result.stdout.strip(),
        "dana@example.com": provider.sign_on().token,
    }


def call_search_tool(checkout):
    client = {"name": "agent", "version": "1"}
    options = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client}
    call = {"name": "search", "arguments": {"path": "app.py"}}
    command = [
        "env",
        *(f"{name}={value}" for name, value in checkout.variables.items()),
        CDG,
        "mcp",
    ]
    with subprocess.Popen(
        command, cwd=checkout.root, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as server:
        for message in (
            {"id": 1, "method": "initialize", "params": options},
            {"method": "notifications/initialized"},
            {"id": 2, "method": "tools/call", "params": call},
        ):
            print(json.dumps({"jsonrpc": "2.0", **message}), file=server.stdin, flush=True)
            if "id" in message:
                response = server.stdout.readline()
    return response


def list_answering_interfaces(cluster, origin, heads, user, token):
    variables = cluster.variables | {"CDG_TOKEN": token, "CDG_PROJECT": "shop"}
    checkout, address = UserCheckout(f"{user}-git", variables, origin=origin), cluster.addresses[1]

    def run_command(*arguments):
        return checkout.run_process([CDG, *arguments], check=False)

    def trace_line(thread):
        position = {"path": "app.py", "offset": NEW_LINE.index("compute"), "length": 1}
        return query_viewer(
            cluster, address, thread, "trace_range", token, version=heads[thread], **position
        )[1]

    outputs = {
        "sync": str(cluster.read_messages(FIRST_THREAD, variables=variables)),
        "viewer": trace_line(FIRST_THREAD),
        "trace": trace_line(SECOND_THREAD),
        "search": run_command("search", "discount").stdout,
        "blame": run_command("blame", "app.py").stdout,
        "review": run_command("review", "HEAD~1..HEAD").stdout,
        "mcp": call_search_tool(checkout),
    }
    clone = ROOT / f"{user}-clone"
    run_command("clone", SECOND_THREAD, clone)
    results = {name: PROMPT in output for name, output in outputs.items()} | {
        "own_clone": (clone / "app.py").exists(),
        "audit": FIRST_THREAD in run_command("audit").stdout,
        "backup": run_command("backup", ROOT / f"{user}-backup").returncode == 0,
    }
    return {name for name, has_answer in results.items() if has_answer}


def compute_results():
    cluster = start_cluster()
    alice_variables = cluster.variables | cluster.create_token("alice", "shop=write")
    alice = UserCheckout("alice", alice_variables, {"app.py": OLD_LINE + "limit = 2\n"})
    alice.run_cdg("init", "--thread", FIRST_THREAD)
    alice.send_hook("UserPromptSubmit", prompt=PROMPT)
    alice.run_edit_call("app.py", OLD_LINE, NEW_LINE)
    alice.send_hook("Stop")
    alice.run_shell("git commit -qam change; cdg sync")
    assert wait_until(lambda: PROMPT in alice.run_cdg("search", "--path", "app.py").stdout, 60)
    bob_variables = cluster.variables | cluster.create_token("bob", "shop=write")
    UserCheckout("bob", bob_variables, origin=alice).run_shell(
        f"cdg init --thread {SECOND_THREAD}; cdg sync"
    )
    heads = {}
    for thread in (FIRST_THREAD, SECOND_THREAD):
        token, address = alice_variables["CDG_TOKEN"], cluster.addresses[1]
        _, body = query_viewer(cluster, address, thread, "get_status", token, branch="main")
        heads[thread] = json.loads(body)["head"]
    interfaces = {
        user: list_answering_interfaces(cluster, alice, heads, user, token)
        for user, token in create_tokens(cluster).items()
    }

    def list_differences():
        events, differences = list_audit_events(cluster), {}
        for user, expected in EXPECTED_ACCESS.items():
            actual = interfaces[user], {event[1:] for event in events if event[0] == user}
            if actual != expected:
                differences[user] = (actual[0] ^ expected[0], actual[1] ^ expected[1])
        return differences

    wait_until(lambda: not list_differences(), 10, 0.5)
    return {}, list_differences()


run_comparison(compute_results)
