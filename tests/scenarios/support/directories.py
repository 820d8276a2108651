"""Git checkouts that run shell commands and send Claude Code's hook payloads."""

import json
import os
import subprocess
import time
import uuid

from support.case import ROOT, find_binary, wait_until
from support.cluster_commands import start_process
from support.local_cluster import Cluster

THREAD = "shop/task"
SECRET = "Qm7xT2pLw9Rk4ZsB"
SOURCE_TEXT = "".join(f"value_{index} = compute({index})\n" for index in range(1, 31))


class Directory:
    def __init__(self, name, **process_options):
        self.root, self.variables, self.process_options = ROOT / name, {}, process_options
        self.session, self.inherited_variables = "session-1", os.environ

    def run_process(self, arguments, check=True, timeout_s=300, **options):
        result = subprocess.run(
            list(map(str, arguments)),
            cwd=self.root,
            env=self.inherited_variables | self.variables,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout_s,
            **self.process_options | options,
        )
        assert not check or result.returncode == 0, (
            f"{arguments} exited with status {result.returncode}: {result.stdout}{result.stderr}"
        )
        return result

    def run_shell(self, command, check=True, input_text=""):
        return self.run_process(["bash", "-ec", command], check, 120, input=input_text)

    def run_cdg(self, *arguments, **options):
        return self.run_process([find_binary(), *arguments], **{"timeout_s": 120} | options)

    def run_json(self, *arguments):
        return json.loads(self.run_process([find_binary(), *arguments, "--json"]).stdout)

    def create_first_commit(self, files, init_options="", add_options="", age_s=0):
        self.root.mkdir(parents=True, exist_ok=True)
        for path, content in files.items():
            self.write_file(path, content)
        self.run_shell(
            f"git init -q {init_options}; git add -A {add_options}; "
            f"GIT_COMMITTER_DATE='{int(time.time()) - age_s} +0000' git commit -qm base"
        )

    def read_json(self, command):
        return json.loads(self.run_shell(f"{command} --json", check=False).stdout)

    def read_file(self, path):
        """Return the text at `path` with its line endings, or None if the file is absent."""
        file = self.root / path
        return file.read_bytes().decode(errors="replace") if file.is_file() else None

    def write_file(self, path, content):
        (self.root / path).parent.mkdir(parents=True, exist_ok=True)
        (self.root / path).write_bytes(content if isinstance(content, bytes) else content.encode())

    def replace_text(self, path, old_text, new_text):
        assert old_text in self.read_file(path), f"{path} lacks {old_text!r}"
        self.write_file(path, self.read_file(path).replace(old_text, new_text, 1))

    def send_hook(self, event_name, *, agent="claude", command_prefix="", check=True, **fields):
        payload = {"session_id": self.session, "cwd": str(self.root), "hook_event_name": event_name}
        return self.run_shell(
            f"{command_prefix} cdg hook {agent}", check, json.dumps(payload | fields)
        )

    def run_tool_call(self, tool_name, tool_input, apply_effect):
        call = {"tool_name": tool_name, "tool_use_id": uuid.uuid4().hex, "tool_input": tool_input}
        self.send_hook("PreToolUse", **call)
        time.sleep(0.05)  # Exceeds the granularity of modification times.
        apply_effect()
        self.send_hook("PostToolUse", **call, tool_response={})

    def run_edit_call(self, path, old_text, new_text):
        tool_input = {
            "file_path": str(self.root / path),
            "old_string": old_text,
            "new_string": new_text,
        }
        self.run_tool_call("Edit", tool_input, lambda: self.replace_text(path, old_text, new_text))

    def run_write_call(self, path, content):
        tool_input = {"file_path": str(self.root / path), "content": content}
        self.run_tool_call("Write", tool_input, lambda: self.write_file(path, content))

    def run_shell_call(self, command, run_concurrently=lambda: None):
        self.run_tool_call(
            "Bash", {"command": command}, lambda: (self.run_shell(command), run_concurrently())
        )

    def find_message_id(self, text):
        lines = self.run_shell("cdg log --oneline").stdout.splitlines()
        return next(line.split()[0] for line in lines if text in line)

    def run_prompt(self, text, run_calls):
        """Record one turn whose prompt is `text`, and return the ID of that prompt."""
        self.send_hook("UserPromptSubmit", prompt=text)
        run_calls()
        self.send_hook("Stop")
        return self.find_message_id(text)

    def start_watcher(self):
        watcher = start_process(
            ["watch"],
            cwd=self.root,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            **self.process_options,
        )
        assert wait_until(lambda: self.read_json("cdg status")["watching"]), (
            "the watcher did not start"
        )
        time.sleep(2)
        return watcher


def create_repository(name, files=None, init_options="", add_options="", age_s=0):
    """Return a checkout whose only commit has app.py and `files`, and is `age_s` seconds old."""
    directory = Directory(name)
    files = {"app.py": SOURCE_TEXT, **(files or {})}
    directory.create_first_commit(files, init_options, add_options, age_s)
    return directory


def create_old_repository(name, files=None, init_options=""):
    """Like `create_repository`, but the commit is one hour old and includes ignored files."""
    return create_repository(name, files, init_options, "--force", 3600)


def clone_repository(source, name, options=""):
    source.run_shell(
        f"git config uploadpack.allowFilter true; git clone -q {options} file://$PWD {ROOT / name}"
    )
    return Directory(name)


def create_fork(parent, name):
    parent.run_shell(f"cdg fork ../{name}")
    return Directory(name)


def create_subagent_worktree(parent, name, revision="HEAD"):
    parent.run_shell(f"git worktree add -q -b worktree-{name} .claude/worktrees/{name} {revision}")
    return Directory(parent.root / ".claude/worktrees" / name)


def start_cluster(name="cluster", node_count=1):
    """Start a cluster, and make it the default of all later processes."""
    cluster = Cluster(name, node_count=node_count, shard_count=2)
    os.environ.update(cluster.variables)
    return cluster


def create_shared_checkouts(files=None, owner_path="owner", guest_path="guest", thread=THREAD):
    """Return the owner and a guest of one branch. Start a cluster if there is no default."""
    if "CDG_SERVER" not in os.environ:
        start_cluster()
    owner = create_repository(owner_path, files)
    guest = clone_repository(owner, guest_path)
    owner.run_shell(f"cdg init --thread {thread}; cdg sync")
    guest.run_shell(f"cdg clone {thread} .")
    return owner, guest


def sync_directories(*directories):
    for directory in directories:
        directory.run_shell("cdg sync")


def read_cluster_files(cluster, thread=THREAD, branch="main"):
    """Return the text files of `branch`, as a new replica reads them."""
    with cluster.open_replica(thread) as replica:
        replica.call_method("sync")
        replica.call_method("switch_branch", branch=branch)
        return replica.call_method("read_files")["files"]
