"""After `cdg enable` and `cdg hook install`, Gemini CLI and Copilot CLI run the hook of the user's
settings and that of the project's for each event. Each prompt and call must be recorded once.

--control omits `cdg hook install`.
"""

# /// cases
# copilot = { duration_s = 3 }
# gemini = { duration_s = 3 }
# ///

import json
import sys
import time

from support.agent_sessions import AgentSession
from support.case import IS_CONTROL, ROOT, run_comparison
from support.conversations import Checkout, has_prompt

PROMPT = "Raise the rate"
SETTINGS_PATHS = {
    "copilot": ["home-joelle/.copilot/hooks/cdg.json", "shop/.github/hooks/cdg.json"],
    "gemini": ["home-joelle/.gemini/settings.json", "shop/.gemini/settings.json"],
}


class InstalledSession(AgentSession):
    def list_commands(self, name):
        """Return the distinct commands that the settings have for the event `name`."""
        paths = [ROOT / path for path in SETTINGS_PATHS[self.agent] if (ROOT / path).exists()]
        entries = [
            entry
            for path in paths
            for entry in json.loads(path.read_text()).get("hooks", {}).get(name, [])
        ]
        if self.agent == "copilot":
            return [entry["bash"] for entry in entries]
        return list(dict.fromkeys(hook["command"] for entry in entries for hook in entry["hooks"]))


def compute_results():
    agent, checkout = sys.argv[1], Checkout("shop", {"tax.py": "RATE = 7\n"})
    (ROOT / f"home-joelle/.{agent}").mkdir()
    checkout.enable_recording()
    session = InstalledSession(checkout, agent)
    session.send_event("prompt", text="Read the code")
    session.send_event("turn_end")
    if not IS_CONTROL:
        checkout.run_json("hook", "install", agent)
    time.sleep(1)
    session.send_event("prompt", text=PROMPT)
    command = "sed -i s/7/900/ tax.py"
    tool = "bash" if agent == "copilot" else "run_shell_command"
    session.run_call(tool, {"command": command}, lambda: checkout.run_shell(command))
    session.end_session()
    messages, blame = (
        checkout.run_json("log", "--all")["messages"],
        checkout.blame_text("tax.py", "900"),
    )
    return {"prompt_count": 1, "call_count": 1, "author": agent, "has_prompt": True}, {
        "prompt_count": sum(message["text"] == PROMPT for message in messages),
        "call_count": sum(message["role"] == "tool" for message in messages),
        "author": blame["author"],
        "has_prompt": has_prompt(blame, PROMPT),
    }


run_comparison(compute_results)
