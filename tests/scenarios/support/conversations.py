"""Claude Code conversations and Neovim sessions in a checkout, and their blame."""

import itertools
import json
import os
import subprocess
import uuid

from support.case import CDG, ROOT, wait_until
from support.directories import Directory

CALL_COUNTER = itertools.count(1)
enabled_checkouts = []


def create_environment(user, cluster=None):
    home = ROOT / f"home-{user}"
    home.mkdir(exist_ok=True)
    (home / ".gitconfig").write_text(
        f"[user]\nname={user}\nemail={user}@example.com\n[init]\ndefaultBranch=main\n[gc]\nauto=0\n"
    )
    environment = {
        "HOME": str(home),
        "PATH": os.environ["PATH"],
        "USER": user,
        "CDG_AUTHOR": user,
        "TMPDIR": str(ROOT),
        "LANG": "C.UTF-8",
    }
    return environment | (cluster.variables if cluster else {})


class Checkout(Directory):
    """A directory whose user has a home directory of their own."""

    def __init__(self, name, files=None, user="joelle", cluster=None):
        """With `files`, creates a repository whose first commit has them and is one hour old."""
        super().__init__(name)
        self.variables, self.inherited_variables = create_environment(user, cluster), {}
        if files is not None:
            self.create_first_commit(files, age_s=3600)

    def enable_recording(self, *options):
        self.run_json("enable", "--project", "shop", "--idle-timeout", 30, *options)
        enabled_checkouts.append(self)

    def clone_repository(self, name, cluster, user="reviewer"):
        self.run_shell(f"git clone -q {self.root} {ROOT / name}")
        return Checkout(name, user=user, cluster=cluster)

    def locate_text(self, path, text):
        content = self.read_file(path)
        lines = content[: content.index(text)].split("\n")
        return f"{path}:{len(lines)}:{len(lines[-1]) + 1}"

    def blame_text(self, path, text):
        """Returns the blame of the first character of `text`."""
        return self.run_json("blame", self.locate_text(path, text))

    def wait_for_index(self):
        def is_complete():
            return self.run_json("search")["coverage"] == {
                "missing_shards": [],
                "pending_thread_count": 0,
            }

        assert wait_until(is_complete, 60), "the index is incomplete after 60 s"

    def run_neovim(self, path, script, before_attach=""):
        """Runs the Lua `script` in a buffer for `path` with `cdg lsp` attached, and returns its
        output.
        """
        (ROOT / "session.lua").write_text(
            NEOVIM_PRELUDE.replace("@CDG@", CDG).replace("@BEFORE@", before_attach)
            + script
            + '\nget_hover(0, 0)\nio.stdout:write("@DONE@")\n'
        )
        result = self.run_process(
            ["nvim", "--clean", "--headless", "-n", path, "-S", ROOT / "session.lua", "+qa!"],
            stdin=subprocess.DEVNULL,
        )
        assert result.stdout.endswith("@DONE@"), f"nvim failed: {result.stderr}"
        return result.stdout.removesuffix("@DONE@")


NEOVIM_PRELUDE = """
function type_keys(keys)
  vim.api.nvim_feedkeys(vim.api.nvim_replace_termcodes(keys, true, false, true), "tx", false)
end
@BEFORE@
local id = vim.lsp.start_client({ cmd = { "@CDG@", "lsp" }, flags = { debounce_text_changes = 0 } })
vim.lsp.buf_attach_client(0, id)
assert(vim.wait(20000, function() return (vim.lsp.get_client_by_id(id) or {}).initialized end))
function get_hover(line, character)
  local parameters = {
    textDocument = { uri = vim.uri_from_bufnr(0) },
    position = { line = line, character = character },
  }
  local result = vim.lsp.buf_request_sync(0, "textDocument/hover", parameters, 20000)[id].result
  return result and result.contents.value or ""
end
"""


class Session:
    """Sends the hook payloads of one Claude Code conversation, and makes the changes of its
    calls.
    """

    def __init__(self, checkout):
        self.checkout, self.fields = (
            checkout,
            {"session_id": str(uuid.uuid4()), "cwd": str(checkout.root)},
        )

    def format_payload(self, event, **fields):
        return json.dumps(self.fields | {"hook_event_name": event} | fields)

    def send_hook(self, event, check=True, **fields):
        options = ["--if-enabled"] if enabled_checkouts else []
        return self.checkout.run_process(
            [CDG, "hook", "claude", *options],
            check=check,
            input=self.format_payload(event, **fields),
        )

    def submit_prompt(self, prompt, check=True):
        self.fields["prompt_id"] = str(uuid.uuid4())
        return self.send_hook("UserPromptSubmit", check, prompt=prompt)

    def run_call(self, name, tool_input, execute):
        fields = {
            "tool_name": name,
            "tool_input": tool_input,
            "tool_use_id": f"toolu_{next(CALL_COUNTER)}",
        }
        self.send_hook("PreToolUse", **fields)
        execute()
        self.send_hook("PostToolUse", tool_response={}, **fields)

    def run_edit(self, path, old, new):
        tool_input = {
            "file_path": str(self.checkout.root / path),
            "old_string": old,
            "new_string": new,
        }
        self.run_call(
            "Edit",
            tool_input,
            lambda: self.checkout.write_file(
                path, self.checkout.read_file(path).replace(old, new, 1)
            ),
        )

    def run_write(self, path, text):
        self.run_call(
            "Write",
            {"file_path": str(self.checkout.root / path), "content": text},
            lambda: self.checkout.write_file(path, text),
        )

    def run_bash(self, command):
        self.run_call("Bash", {"command": command}, lambda: self.checkout.run_shell(command))

    def end_turn(self):
        self.send_hook("Stop", last_assistant_message="Done.", background_tasks=[])

    def end_session(self):
        self.end_turn()
        self.send_hook("SessionEnd")


def has_prompt(blame, prompt):
    return any(
        message["role"] == "user" and message["text"] == prompt for message in blame["messages"]
    )


def summarize_blame(blame):
    messages = [
        f"{message['role']}: {message['text'].replace(str(ROOT), '')[:70]!r}"
        for message in blame["messages"]
    ]
    return (
        f"author={blame['author']} certainty={blame['certainty']} messages=[{', '.join(messages)}]"
        + " (not recorded)" * (blame.get("recorded") is False)
    )
