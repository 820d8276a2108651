#!/usr/bin/env python3
"""Checks cdg's links under the real agents. `scripts/test-agents` isolates and runs it."""

import argparse
import contextlib
import copy
import dataclasses
import functools
import json
import socket
import subprocess
import sys
import tempfile
import threading
import traceback
from collections.abc import Callable
from pathlib import Path

from scripted_model import Json, Reply, ScriptedModel, ToolCall
from workspace import MODELS, Programs, Workspace, wait_until

RATE_PATCH = "*** Begin Patch\n*** Update File: tax.py\n@@\n-RATE = 7\n+RATE = 9\n*** End Patch\n"
SCRIPTED_PATCH = ToolCall("exec", f"await tools.apply_patch({json.dumps(RATE_PATCH)})")
# The name and the parameters of each agent's tools.
TOOLS = {
    "copilot": {
        "edit": "edit path old_str new_str",
        "write": "create path file_text",
        "shell": "bash command",
        "task": "task prompt",
    },
    "gemini": {
        "edit": "replace file_path old_string new_string",
        "write": "write_file file_path content",
        "shell": "run_shell_command command",
        "task": "invoke_agent prompt",
    },
    "opencode": {
        "edit": "edit filePath oldString newString",
        "write": "write filePath content",
        "shell": "bash command",
        "task": "task prompt",
    },
}
OTHER_ARGUMENTS = {
    ("copilot", "shell"): {"description": "run"},
    ("copilot", "task"): {"agent_type": "general-purpose", "name": "task", "description": "task"},
    ("gemini", "edit"): {"instruction": "edit"},
    ("gemini", "task"): {"agent_name": "generalist"},
    ("opencode", "task"): {"subagent_type": "general", "description": "task"},
}


def create_write(path: str) -> ToolCall:
    return ToolCall("Write", {"file_path": path, "content": f"content of {path}\n"})


def create_shell_reply(text: str, command: str, is_background: bool = False) -> Reply:
    arguments = {"command": command, "run_in_background": is_background}
    return Reply(text, (ToolCall("Bash", arguments),))


def check_claude_edits_survive_git(workspace: Workspace) -> None:
    edit = ToolCall("Edit", {"file_path": "tax.py", "old_string": "7", "new_string": "9"})
    prompt = workspace.run_claude(
        Reply("I will look.", (ToolCall("Read", {"file_path": "tax.py"}),)),
        # The first call ends before the model has streamed the second.
        Reply("Two changes.", (edit, create_write("notes.md")), delay_seconds=3),
        create_shell_reply("One more.", "echo LIMIT >> tax.py; false"),
    )
    workspace.run_claude(
        create_shell_reply("Away.", "git stash -u"), create_shell_reply("Back.", "git stash pop")
    )
    workspace.assert_link("tax.py:1:8", "exact", "Edit", "Two changes.", prompt)
    workspace.assert_link("notes.md:1:1", "exact", "Write", "Two changes.", prompt)
    model = json.loads(workspace.model.requests[-1])["model"]
    workspace.assert_author("notes.md:1:1", "claude", model)
    workspace.assert_link("tax.py:2:1", "inferred", "echo LIMIT", "One more.", prompt)


def check_claude_background_command(workspace: Workspace) -> None:
    producer = "until [ -e ../go ]; do sleep 0.1; done; echo LATE >> tax.py; touch ../done"
    prompt = workspace.run_claude(
        create_shell_reply("In the background.", producer, is_background=True),
        create_shell_reply("Meanwhile.", "touch ../go; until [ -e ../done ]; do sleep 0.1; done"),
    )
    workspace.assert_link("tax.py:2:1", "inferred", "echo LATE", "In the background.", prompt)
    assert workspace.list_roles("task-notification") == []


def check_claude_subagents(workspace: Workspace) -> None:
    tasks = {
        path: workspace.model.add_script(Reply("Mine.", (create_write(path),)), Reply("Report."))
        for path in ["first.md", "second.md"]
    }
    calls = [ToolCall("Agent", {"description": path, "prompt": tasks[path]}) for path in tasks]
    prompt = workspace.run_claude(
        Reply("Splitting up.", tuple(calls)),
        Reply("They are running."),
        Reply("Summing up.", (create_write("summary.md"),)),
    )
    for path, task in tasks.items():
        workspace.assert_link(f"{path}:1:1", "exact", path, "Mine.", task, "Splitting up.", prompt)
    workspace.assert_link("summary.md:1:1", "exact", "Write", "Summing up.", prompt)
    assert workspace.list_roles("Report.") == ["assistant", "assistant"]


def check_codex_scripts(workspace: Workspace) -> None:
    command = ToolCall("exec", 'await tools.exec_command({cmd: "echo LIMIT >> tax.py"})')
    prompt = workspace.run_codex(Reply("A patch.", (SCRIPTED_PATCH,)), Reply("A line.", (command,)))
    workspace.assert_link("tax.py:1:8", "exact", "apply_patch", "A patch.", prompt)
    workspace.assert_link("tax.py:2:1", "inferred", "echo LIMIT", "A line.", prompt)


def check_codex_commands(workspace: Workspace) -> None:
    commands = {
        "A patch in a command.": f"apply_patch <<'END'\n{RATE_PATCH}END",
        "A failing command.": "echo LIMIT >> tax.py; exit 1",
        "An ignored file.": "name=keys; echo swordfish | dd of=$name.loc''al",
    }
    replies = [Reply(key, (ToolCall("exec_command", {"cmd": commands[key]}),)) for key in commands]
    prompt = workspace.run_codex(*replies, model="gpt-5.5")
    workspace.assert_link("tax.py:1:8", "exact", "apply_patch", "A patch in a command.", prompt)
    workspace.assert_link("tax.py:2:1", "inferred", "echo LIMIT", "A failing command.", prompt)
    workspace.assert_author("tax.py:1:8", "codex", "gpt-5.5")
    assert (workspace.root / "keys.local").read_text() == "swordfish\n"
    assert workspace.list_roles("swordfish") == []


def check_codex_subagent(workspace: Workspace) -> None:
    task = workspace.model.add_script(Reply("Mine.", (SCRIPTED_PATCH,)))
    spawn = ToolCall("spawn_agent", {"task_name": "rate", "message": task}, "collaboration")
    wait = ToolCall("wait_agent", {"timeout_ms": 120_000}, "collaboration")
    prompt = workspace.run_codex(Reply("Splitting up.", (spawn,)), Reply("Waiting.", (wait,)))
    texts = ["apply_patch", "Mine.", task, "Splitting up.", prompt]
    workspace.assert_link("tax.py:1:8", "exact", *texts)


def create_call(workspace: Workspace, agent: str, kind: str, *values: str) -> ToolCall:
    """`values` are those of the parameters of the agent's tool of that `kind`."""
    name, *parameters = TOOLS[agent][kind].split()
    if kind in ["edit", "write"]:
        values = (str(workspace.root / values[0]), *values[1:])
    arguments: Json = dict(zip(parameters, values, strict=True))
    return ToolCall(name, arguments | OTHER_ARGUMENTS.get((agent, kind), {}))


def check_calls(workspace: Workspace, agent: str) -> None:
    create = functools.partial(create_call, workspace, agent)
    command = create("shell", "echo LIMIT >> tax.py; false")
    task = workspace.model.add_script(Reply("Mine.", (create("write", "task.md", "task\n"),)))
    prompt = workspace.run_agent(
        agent,
        Reply("Two.", (create("edit", "tax.py", "7", "9"), create("write", "notes.md", "new\n"))),
        Reply("A failure.", (create("edit", "tax.py", "absent", "unwritten"),)),
        Reply("A command.", (command,)),
        Reply("A secret.", (create("write", "keys.local", "swordfish\n"),)),
        Reply("Splitting up.", (create("task", task),)),
        Reply("The final reply."),
    )
    second_prompt = workspace.run_agent(agent, Reply("The same command.", (command,)))
    workspace.assert_link("tax.py:1:8", "exact", "new_string: 9", prompt)
    workspace.assert_link("notes.md:1:1", "exact", "notes.md", prompt)
    workspace.assert_link("tax.py:2:1", "inferred", "echo LIMIT", prompt)
    workspace.assert_link("tax.py:3:1", "inferred", "echo LIMIT", second_prompt)
    # The hooks of Gemini CLI do not name a subagent.
    task_texts = [] if agent == "gemini" else [task, task]
    workspace.assert_link("task.md:1:1", "exact", "task.md", *task_texts, prompt)
    # Those of Copilot CLI have neither the model nor the reply.
    has_replies = agent != "copilot"
    workspace.assert_author("tax.py:1:8", agent, MODELS[agent] if has_replies else None)
    assert workspace.list_roles(prompt) == ["user"]
    assert workspace.list_roles("The final reply.") == ["assistant"] * has_replies
    assert (workspace.root / "keys.local").read_text() == "swordfish\n"
    assert workspace.list_roles("swordfish") == []


def check_copilot_calls(workspace: Workspace) -> None:
    check_calls(workspace, "copilot")


def check_directory_parameter(workspace: Workspace, agent: str, parameter: str) -> None:
    (workspace.root / "tools").mkdir()
    (workspace.root / "tools/.gitignore").write_text("license\n")
    call = create_call(workspace, agent, "shell", "echo marlin > license; rm license; pwd > here")
    assert isinstance(call.arguments, dict)
    call = ToolCall(call.name, call.arguments | {parameter: str(workspace.root / "tools")})
    prompt = workspace.run_agent(agent, Reply("In another directory.", (call,)))
    workspace.assert_link("tools/here:1:1", "inferred", "Input omitted: license", prompt)
    assert workspace.list_roles("marlin") == []


def check_gemini_calls(workspace: Workspace) -> None:
    check_calls(workspace, "gemini")
    check_directory_parameter(workspace, "gemini", "dir_path")


def check_gemini_corrected_paths(workspace: Workspace) -> None:
    (workspace.root / "deploy").mkdir()
    (workspace.root / "deploy/limits.py").write_text("LIMIT = 1\n")
    (workspace.root / "deploy/keys.local").write_text("none\n")
    workspace.run_cdg("status")
    edits = [
        ("limits.py", "1", "200"),
        ("@deploy/keys.local", "absent", "marlin"),
        ("@deploy/keys.local", "none", "swordfish"),
    ]
    names = ["file_path", "old_string", "new_string", "instruction"]
    calls = [ToolCall("replace", dict(zip(names, (*edit, "edit"), strict=True))) for edit in edits]
    prompt = workspace.run_agent("gemini", *(Reply("An edit.", (call,)) for call in calls))
    workspace.assert_link("deploy/limits.py:1:9", "inferred", "new_string: 200", prompt)
    assert (workspace.root / "deploy/keys.local").read_text() == "swordfish\n"
    assert workspace.list_roles("swordfish") == workspace.list_roles("marlin") == []


def check_gemini_attachment(workspace: Workspace) -> None:
    (workspace.root / "license.txt").write_text("swordfish\n")
    prompt = workspace.run_agent("gemini", Reply("It is valid."), prefix="Check @license.txt ")
    assert "swordfish" in "".join(workspace.model.requests)
    assert (workspace.list_roles(prompt), workspace.list_roles("swordfish")) == (["user"], [])


def check_opencode_calls(workspace: Workspace) -> None:
    check_calls(workspace, "opencode")
    check_directory_parameter(workspace, "opencode", "workdir")


def check_holds_reach_the_model(workspace: Workspace) -> None:
    """A command deletes a line of a merged fork, which an edit call may do without a hold."""
    fork = copy.copy(workspace)
    fork.root = workspace.root.with_name("fork")
    workspace.run_cdg("fork", "../fork")
    (fork.root / "tax.py").write_text("FIRST = 1\nRATE = 7\nSECOND = 2\nKEPT = 3\nTHIRD = 4\n")
    workspace.run_cdg("merge", fork.run_cdg("status")["branch"])
    edit = {"file_path": "tax.py", "old_string": "FIRST = 1\n", "new_string": ""}
    workspace.run_claude(
        Reply("I will look.", (ToolCall("Read", {"file_path": "tax.py"}),)),
        Reply("An edit.", (ToolCall("Edit", edit),)),
    )
    patch = "*** Begin Patch\n*** Update File: tax.py\n@@\n RATE = 7\n-SECOND = 2\n*** End Patch\n"
    script = f"await tools.apply_patch({json.dumps(patch)})"
    workspace.run_codex(Reply("A patch.", (ToolCall("exec", script),)))
    assert (workspace.root / "tax.py").read_text() == "RATE = 7\nKEPT = 3\nTHIRD = 4\n"
    assert workspace.run_cdg("status")["holds"] == []

    command = f"sed -i /THIRD/d tax.py; {workspace.programs.cdg} status > /dev/null"
    agent_runs: list[Callable[[], object]] = [
        lambda: workspace.run_claude(create_shell_reply("A command.", command)),
        lambda: workspace.run_codex(Reply("Nothing.")),
        *(functools.partial(workspace.run_agent, agent, Reply("Nothing.")) for agent in MODELS),
    ]
    for run_agent in agent_runs:
        workspace.model.requests.clear()
        run_agent()
        assert "cdg resolve tax.py" in "".join(workspace.model.requests), run_agent


def check_login_and_enable(workspace: Workspace) -> None:
    """Until both links are found, the hooks alone must start threads and uploads."""
    with workspace.run_cluster() as (server, token):
        workspace.run_program(workspace.programs.cdg, "login", "--server", server, input_text=token)
        workspace.run_cdg("enable", "--project=shop", "--idle-timeout=2")
        claude_prompt = workspace.run_claude(Reply("Notes.", (create_write("notes.md"),)))
        codex_prompt = workspace.run_codex(Reply("A patch.", (SCRIPTED_PATCH,)))
        prompts = {}
        for agent in MODELS:
            call = create_call(workspace, agent, "write", f"{agent}.md", f"The notes of {agent}\n")
            prompts[agent] = workspace.run_agent(agent, Reply("Notes.", (call,)))
        workspace.run_program("sh", "-c", "git add -A && git commit -qm work && git clone . ../new")
        clone = copy.copy(workspace)
        clone.root = workspace.root.with_name("new")
        clone.environment = workspace.environment | {"CDG_PROJECT": "shop"}
        locations = ["notes.md:1:1", "tax.py:1:8"]

        def list_blames() -> list[Json]:
            return [clone.run_cdg("blame", location) for location in locations]

        wait_until(lambda: all(len(blame["messages"]) == 3 for blame in list_blames()))
        # Both links are inferred until a scan has recorded the commit.
        workspace.run_cdg("sync")
        wait_until(lambda: all(blame["certainty"] == "exact" for blame in list_blames()))
        clone.assert_link(locations[0], "exact", "Write", "Notes.", claude_prompt)
        clone.assert_link(locations[1], "exact", "apply_patch", "A patch.", codex_prompt)
        assert len({blame["thread"] for blame in list_blames()}) == 2
        wait_until(lambda: clone.run_cdg("blame", "opencode.md:1:1").get("certainty") == "exact")
        for agent, prompt in prompts.items():
            clone.assert_link(f"{agent}.md:1:1", "exact", f"{agent}.md", prompt)


def check_resume_reaches_the_model(workspace: Workspace) -> None:
    with workspace.run_cluster() as (server, token):
        workspace.environment |= {"CDG_SERVER": server, "CDG_TOKEN": token}
        workspace.run_claude(Reply("The codeword is heron."))
        workspace.run_cdg("sync")
        # Codex runs only in a git checkout.
        workspace.run_program("git", "clone", "--quiet", ".", "../resumed")
        workspace.run_cdg("resume", "shop/tax", "../resumed")
        resumed = copy.copy(workspace)
        resumed.root = workspace.root.with_name("resumed")
        with (workspace.root.parent / ".codex/config.toml").open("a") as config:
            config.write(f'projects."{resumed.root}".trust_level = "trusted"\n')
        runs: list[Callable[[Reply], str]] = [resumed.run_claude, resumed.run_codex]
        runs += [functools.partial(resumed.run_agent, agent) for agent in MODELS]
        for run_agent in runs:
            workspace.model.requests.clear()
            run_agent(Reply("Nothing."))
            assert "heron" in "".join(workspace.model.requests), run_agent


SCENARIOS = [
    check_claude_edits_survive_git,
    check_claude_background_command,
    check_claude_subagents,
    check_codex_scripts,
    check_codex_commands,
    check_codex_subagent,
    check_copilot_calls,
    check_gemini_calls,
    check_gemini_corrected_paths,
    check_gemini_attachment,
    check_opencode_calls,
    check_holds_reach_the_model,
    check_resume_reaches_the_model,
    check_login_and_enable,
]


def run_scenario(programs: Programs, check: Callable[[Workspace], None], has_watcher: bool) -> None:
    with contextlib.ExitStack() as stack:
        home = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        model = stack.enter_context(ScriptedModel())
        threading.Thread(target=model.serve_forever).start()
        stack.callback(model.shutdown)
        workspace = Workspace(programs, home.resolve(), model)
        if check is not check_login_and_enable:
            workspace.start_thread()
        if has_watcher:
            stack.callback(stack.enter_context(workspace.start_watcher()).kill)
        check(workspace)
        warnings = workspace.run_cdg("status")["warnings"]
        assert warnings == [], warnings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    program_names = [field.name for field in dataclasses.fields(Programs)]
    for name in program_names:
        parser.add_argument(f"--{name}", required=True, metavar="PATH")
    parser.add_argument("names", nargs="*", default=[""], help="substrings of scenario names")
    arguments = parser.parse_args()
    if len(socket.if_nameindex()) != 1:
        sys.exit("the agents must run in a network namespace that has only a loopback interface")
    subprocess.run(["ip", "link", "set", "dev", "lo", "up"], check=True)
    programs = Programs(*(getattr(arguments, name) for name in program_names))
    checks = [check for check in SCENARIOS if any(map(check.__name__.count, arguments.names))]
    runs = [(check, has_watcher) for check in checks for has_watcher in [False, True]]
    # That scenario's hooks start the watcher.
    runs = [run for run in runs if run != (check_login_and_enable, True)]
    failure_count = 0
    for check, has_watcher in runs:
        print(f"{check.__name__}, {has_watcher=}", flush=True)
        try:
            run_scenario(programs, check, has_watcher)
        except (AssertionError, OSError, subprocess.SubprocessError):
            traceback.print_exc()
            failure_count += 1
    print(f"{failure_count} of {len(runs)} runs failed")
    sys.exit(failure_count > 0 or not checks)


if __name__ == "__main__":
    main()
