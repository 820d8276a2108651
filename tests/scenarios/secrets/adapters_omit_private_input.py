"""No agent's call uploads the text that it writes to a private file, however it names that file.

--control writes a public file in each way, and every input must then be uploaded.
"""

# /// cases
# claude = { duration_s = 5 }
# codex = { duration_s = 5 }
# copilot = { duration_s = 5 }
# gemini = { duration_s = 5 }
# opencode = { duration_s = 5 }
# ///

import functools
import sys
import time

from support.agent_sessions import AgentSession
from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, create_old_repository, start_cluster

AGENT = sys.argv[1]
DIRECTORY = "public" if IS_CONTROL else "private"
# Each tool, with its parameters for the path and for the text.
WRITE_TOOLS = {
    "claude": ("Write", "file_path", "content"),
    "copilot": ("create", "path", "file_text"),
    "gemini": ("write_file", "file_path", "content"),
    "opencode": ("write", "filePath", "content"),
}
SHELL_TOOLS = {"copilot": "bash", "gemini": "run_shell_command", "opencode": "bash"}
DIRECTORY_PARAMETERS = {"gemini": "dir_path", "opencode": "workdir"}


def list_calls(root):
    """Yield the name of each way, the tool, its input, and the file that it writes."""
    outside = root / DIRECTORY if IS_CONTROL else ROOT / "outside"
    directories = {
        "relative": (DIRECTORY, root / DIRECTORY),
        "absolute": (root / DIRECTORY, root / DIRECTORY),
        "dotted": (f"./source/../{DIRECTORY}", root / DIRECTORY),
        "symlink": ("link", root / DIRECTORY),
        "outside": (outside, outside),
    }
    shell_tool = SHELL_TOOLS.get(AGENT, "Bash")
    for way, (stated, directory) in directories.items():
        name = f"write_{way}"
        if AGENT == "codex":
            patch = f"*** Begin Patch\n*** Add File: {stated}/{name}\n+text_{name}\n*** End Patch\n"
            yield name, "apply_patch", {"command": patch}, directory / name
        else:
            tool, path_parameter, text_parameter = WRITE_TOOLS[AGENT]
            tool_input = {path_parameter: f"{stated}/{name}", text_parameter: f"text_{name}\n"}
            yield name, tool, tool_input, directory / name
        name = f"redirect_{way}"
        yield name, shell_tool, {"command": f"echo text_{name} > {stated}/{name}"}, directory / name
        name = f"cd_{way}"
        command = f"cd {stated} && echo text_{name} > {name}"
        yield name, shell_tool, {"command": command}, directory / name
        if parameter := DIRECTORY_PARAMETERS.get(AGENT):
            name = f"parameter_{way}"
            tool_input = {"command": f"echo text_{name} > {name}", parameter: str(stated)}
            yield name, shell_tool, tool_input, directory / name
    if AGENT == "gemini":
        tool_input = {"file_path": f"@{DIRECTORY}/corrected", "content": "text_corrected\n"}
        yield "corrected", "write_file", tool_input, root / DIRECTORY / "corrected"


def compute_results():
    cluster = start_cluster()
    checkout = create_old_repository("shop", {".gitignore": "private/\n", "source/main.py": ""})
    for directory in (checkout.root / DIRECTORY, ROOT / "outside"):
        directory.mkdir()
    checkout.run_shell(f"ln -s {DIRECTORY} link; git add link; git commit -qm link")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    names, session = [], AgentSession(checkout, AGENT)
    for name, tool, tool_input, path in list_calls(checkout.root):
        names.append(name)
        write_file = functools.partial(path.write_text, f"text_{name}\n")
        if AGENT in SHELL_TOOLS:
            result = {"returnDisplay": {"filePath": str(path)}}
            session.run_call(tool, tool_input, write_file, result)
            continue
        call = {"agent": AGENT, "tool_name": tool, "tool_use_id": name, "tool_input": tool_input}
        checkout.send_hook("PreToolUse", **call)
        time.sleep(0.05)  # Exceeds the granularity of modification times.
        write_file()
        checkout.send_hook("PostToolUse", **call, tool_response={})
    checkout.run_shell("cdg sync")
    texts = "\n".join(cluster.read_messages(THREAD))
    return names if IS_CONTROL else [], [name for name in names if f"text_{name}" in texts]


run_comparison(compute_results)
