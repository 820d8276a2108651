"""Git checkouts that each have their own author and token."""

import itertools
import json
import os
import subprocess
import time

from support.case import CDG, ROOT

call_numbers = itertools.count()


class Checkout:
    """A git repository with one commit of `files`, or a git clone of the checkout `origin`."""

    def __init__(self, name, variables, files=None, origin=None):
        self.root, self.variables, self.session = (
            ROOT / name,
            variables | {"CDG_AUTHOR": name},
            f"session-{name}",
        )
        if origin:
            subprocess.run(["git", "clone", "-q", origin.root, self.root], check=True)
        elif files is not None:
            self.root.mkdir()
            for path, text in files.items():
                self.write_file(path, text)
            self.run_shell("git init -q && git add -A && git commit -qm initial")

    def write_file(self, path, content):
        (self.root / path).parent.mkdir(parents=True, exist_ok=True)
        (self.root / path).write_bytes(content if isinstance(content, bytes) else content.encode())

    def read_file(self, path):
        return (self.root / path).read_bytes().decode()

    def run_process(self, arguments, check=True, **options):
        result = subprocess.run(
            arguments,
            cwd=self.root,
            env=os.environ | self.variables,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=120,
            **options,
        )
        assert not check or result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
        return result

    def run_shell(self, command, **options):
        return self.run_process(["bash", "-c", command], **options)

    def run_cdg(self, *arguments, **options):
        return self.run_process([CDG, *map(str, arguments)], **options)

    def send_hook(self, event, **fields):
        payload = {
            "hook_event_name": event,
            "session_id": self.session,
            "cwd": str(self.root),
        } | fields
        self.run_cdg("hook", "claude", input=json.dumps(payload))

    def run_tool_call(self, name, tool_input, apply_effect):
        fields = {
            "tool_name": name,
            "tool_input": tool_input,
            "tool_use_id": f"call-{next(call_numbers)}",
        }
        self.send_hook("PreToolUse", **fields)
        time.sleep(0.05)
        apply_effect()
        self.send_hook("PostToolUse", **fields, tool_response={})
        time.sleep(0.05)

    def run_shell_call(self, command):
        self.run_tool_call("Bash", {"command": command}, lambda: self.run_shell(command))
