"""A git checkout, and a home directory that points all agents at one model."""

import contextlib
import json
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from scripted_model import Json, Reply, ScriptedModel

TIMEOUT_SECONDS = 300
MODELS = {"copilot": "claude-sonnet-4.5", "gemini": "gemini-2.5-pro", "opencode": "scripted"}
CODEX_CONFIG = """
approval_policy = "never"
sandbox_mode = "workspace-write"
model_provider = "scripted"
model_providers.scripted = {{ name = "scripted", wire_api = "responses", base_url = "{url}/v1" }}
projects."{root}".trust_level = "trusted"
"""


def wait_until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_done():
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.2)


@dataclass
class Programs:
    cdg: str
    claude: str
    codex: str
    copilot: str
    gemini: str
    opencode: str
    node: str


class Workspace:
    def __init__(self, programs: Programs, home: Path, model: ScriptedModel) -> None:
        self.programs = programs
        self.model = model
        self.root = home / "shop"
        url = f"http://127.0.0.1:{model.server_port}"
        self.environment = {
            "HOME": str(home),
            "TMPDIR": str(home / "tmp"),
            "PATH": "/usr/bin:/bin",
            "SHELL": "/bin/bash",
            "USER": "joelle",
            "ANTHROPIC_BASE_URL": url,
            "ANTHROPIC_API_KEY": "unused",
            "CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC": "1",
            "COPILOT_PROVIDER_BASE_URL": url,
            "COPILOT_PROVIDER_TYPE": "anthropic",
            "COPILOT_PROVIDER_API_KEY": "unused",
            "COPILOT_OFFLINE": "true",
            "COPILOT_ALLOW_ALL": "true",
            "GOOGLE_GEMINI_BASE_URL": url,
            "GEMINI_API_KEY": "unused",
            "GEMINI_CLI_TRUST_WORKSPACE": "true",
            "OPENCODE_DISABLE_MODELS_FETCH": "1",
            "OPENCODE_DISABLE_AUTOUPDATE": "1",
            # OpenCode otherwise retries for a minute to install its optional plugin types.
            "npm_config_offline": "true",
        }
        for name in ["shop", "tmp", ".codex", ".copilot", ".gemini", ".config/opencode"]:
            (home / name).mkdir(parents=True)
        gemini_config = {"security": {"auth": {"selectedType": "gemini-api-key"}}}
        (home / ".gemini/settings.json").write_text(json.dumps(gemini_config))
        options = {"baseURL": f"{url}/v1", "apiKey": "unused"}
        provider = {"anthropic": {"options": options, "models": {MODELS["opencode"]: {}}}}
        opencode_config = {"provider": provider, "permission": "allow"}
        (home / ".config/opencode/opencode.json").write_text(json.dumps(opencode_config))
        (home / ".codex/config.toml").write_text(CODEX_CONFIG.format(url=url, root=self.root))
        (home / ".gitconfig").write_text("[user]\nname = Joelle\nemail = joelle@example.com\n")
        (self.root / "tax.py").write_text("RATE = 7\n")
        (self.root / ".gitignore").write_text("*.local\n")
        self.run_program("sh", "-c", "git init -q && git add -A && git commit -qm start")

    def start_thread(self) -> None:
        self.run_cdg("init", "--thread", "shop/tax")
        self.run_cdg("hook", "install")

    def run_program(self, *arguments: str, input_text: str = "") -> str:
        result = subprocess.run(
            arguments,
            cwd=self.root,
            env=self.environment,
            input=input_text,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )
        assert result.returncode == 0, result
        return result.stdout

    def run_cdg(self, *arguments: str) -> Json:
        result: Json = json.loads(self.run_program(self.programs.cdg, *arguments, "--json"))
        return result

    def start_watcher(self) -> subprocess.Popen[bytes]:
        command = [self.programs.cdg, "watch"]
        return subprocess.Popen(
            command, cwd=self.root, env=self.environment, stdout=subprocess.DEVNULL
        )

    @contextlib.contextmanager
    def run_cluster(self) -> Iterator[tuple[str, str]]:
        """Yields the address of a three-node TLS cluster on loopback, and its token."""
        path = self.root.parent / "cluster/cluster.json"
        command = [self.programs.cdg, "cluster", "up", "--tls", f"--data-dir={path.parent}"]
        with subprocess.Popen(command, env=self.environment, stdout=subprocess.DEVNULL) as process:
            try:
                wait_until(path.exists)
                cluster = json.loads(path.read_text())
                yield cluster["nodes"][0]["address"], cluster["token"]
            finally:
                process.terminate()

    def run_claude(self, *replies: Reply) -> str:
        """Returns the prompt."""
        prompt = self.model.add_script(*replies)
        options = ["--permission-mode=acceptEdits", "--allowedTools=Agent,Bash,Edit,Read,Write"]
        self.run_program(self.programs.claude, "--print", prompt, *options)
        return prompt

    def run_codex(self, *replies: Reply, model: str | None = None) -> str:
        """Returns the prompt."""
        prompt = self.model.add_script(*replies)
        options = ["--dangerously-bypass-hook-trust", *([f"--model={model}"] if model else [])]
        self.run_program(self.programs.codex, "exec", *options, prompt)
        return prompt

    def run_agent(self, agent: str, *replies: Reply, prefix: str = "") -> str:
        """Runs one of the agents of `MODELS`, and returns the prompt."""
        prompt, programs, model = self.model.add_script(*replies), self.programs, MODELS[agent]
        commands = {
            "copilot": [programs.copilot, "--allow-all-tools", f"--model={model}", "-p"],
            "gemini": [programs.node, programs.gemini, "--yolo", f"--model={model}", "-p"],
            "opencode": [programs.opencode, "run", f"--model=anthropic/{model}"],
        }
        self.run_program(*commands[agent], prefix + prompt)
        return prompt

    def assert_author(self, location: str, author: str, model: str | None) -> None:
        blame = self.run_cdg("blame", location)
        assert (blame["author"], blame["messages"][0].get("model")) == (author, model), blame

    def assert_link(self, location: str, certainty: str, *expected_texts: str) -> None:
        """`expected_texts` has a substring of each message, from the cause to the prompt."""
        blame = self.run_cdg("blame", location)
        texts = [message["text"] for message in blame["messages"]]
        assert len(texts) == len(expected_texts), (location, texts)
        assert all(map(str.__contains__, texts, expected_texts)), (location, texts)
        assert (blame["certainty"], blame["messages"][-1]["role"]) == (certainty, "user"), blame

    def list_roles(self, text: str) -> list[str]:
        """Lists the role of each message that contains `text`."""
        messages = self.run_cdg("log", "--all", "--grep", text)["messages"]
        return [message["role"] for message in messages]
