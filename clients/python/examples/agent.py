"""A scripted agent that forks subagents, merges their work, and traces a character to the prompt.

Run it as `python agent.py STORE_DIRECTORY`. With CDG_SERVER set, it also syncs.
"""

import argparse
import os
from concurrent.futures import ThreadPoolExecutor

from cdg_client import DeltaId, Replica, Version

THREAD = "example/calculator"
PATH = "calculator.py"
SKELETON = "def add(a, b):\n    ...\n\n\ndef multiply(a, b):\n    ...\n"
BODIES = {"add": "return a + b", "multiply": "return a * b"}


def run_subagent(store: str, function: str, task: DeltaId, fork_version: Version) -> str:
    """Implement `function` in a process and on a branch of its own. Return the branch."""
    branch = f"subagent/{function}"
    with Replica(store, THREAD, author=branch) as replica:
        replica.create_branch(branch, version=fork_version, cause=task)
        reply = replica.append_message("assistant", f"Writing the body of {function}", parent=task)
        file = replica.read_file(PATH)
        offset = file["text"].index("...", file["text"].index(f"def {function}"))
        splice = (offset, len("..."), BODIES[function])
        replica.edit_file(PATH, [splice], cause=reply, version=file["version"])
    return branch


def print_provenance(replica: Replica, offset: int) -> None:
    cause: DeltaId | None = replica.blame_file(PATH, offset=offset, length=1)[0]["message"]
    while cause is not None:
        message = replica.get_message(cause)
        print(f"  {message['author']} ({message['role']}): {message['text']}")
        cause = message["parent"]


def run_agent(store: str) -> None:
    with Replica(store, THREAD, author="agent") as replica, ThreadPoolExecutor() as executor:
        prompt = replica.append_message("user", "Write a calculator")
        replica.create_file(PATH, SKELETON, cause=prompt)
        subagents = []
        for function in BODIES:
            task = replica.append_message("tool", f"Subagent: implement {function}", parent=prompt)
            subagents.append(executor.submit(run_subagent, store, function, task, [task]))
        for subagent in subagents:
            for conflict in replica.merge_branch(subagent.result(), cause=prompt)["conflicts"]:
                print(f"Conflict: {conflict['kind']} in {conflict['path']}")
        if os.environ.get("CDG_SERVER"):
            replica.sync()

        text = replica.read_file(PATH)["text"]
        print(f"{text}\nThe character '*' comes from:")
        print_provenance(replica, text.index("*"))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store", help="a directory for a new local store")
    run_agent(parser.parse_args().store)
