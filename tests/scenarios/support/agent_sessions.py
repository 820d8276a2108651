"""The hooks of agents other than Claude Code."""

import datetime
import json
import time

from support.case import CDG
from support.directories import SECRET


class AgentSession:
    """Sends the hook payloads that Gemini CLI 0.72, Copilot CLI 1.0 or OpenCode 1.19 sends."""

    def __init__(self, checkout, agent):
        self.checkout, self.agent, self.call_count = checkout, agent, 0

    def send_event(self, event, text=None, tool=None, tool_input=None, result=None):
        """`event` is a name of the neutral format."""
        index = ["prompt", "tool_start", "tool_end", "turn_end", "session_end"].index(event)
        payload, name = {"cwd": str(self.checkout.root)}, event
        if self.agent == "gemini":
            name = ["BeforeAgent", "BeforeTool", "AfterTool", "AfterAgent", "SessionEnd"][index]
            payload |= {"session_id": "s1", "hook_event_name": name, "tool_name": tool}
            payload |= {"timestamp": datetime.datetime.now(datetime.UTC).isoformat()}
            payload |= {"prompt" if index == 0 else "prompt_response": text}
            payload |= {"tool_input": tool_input, "tool_response": result}
        elif self.agent == "copilot":
            names = ["userPromptSubmitted", "preToolUse", "postToolUse", "agentStop", "sessionEnd"]
            name = names[index]
            payload |= {"sessionId": "s1", "timestamp": time.time_ns() // 10**6, "prompt": text}
            payload |= {"toolName": tool, "toolArgs": tool_input, "toolResult": result}
            payload |= {"reason": "complete" if event == "session_end" else None}
        else:
            call = tool and {"id": f"c{self.call_count}", "tool": tool, "input": tool_input}
            payload |= {"version": 1, "agent": "opencode", "session": "s1", "event": event}
            payload |= {"text": text, "call": call}
        text = json.dumps({field: value for field, value in payload.items() if value is not None})
        for command in self.list_commands(name):
            self.checkout.run_shell(f"export CDG_HOOK_EVENT={name}; {command}", input_text=text)

    def list_commands(self, name):
        """Return the commands that the agent runs for the event `name`."""
        return [f"{CDG} hook {self.agent}"]

    def run_call(self, tool, tool_input, apply_effect, result=None):
        self.call_count += 1
        self.send_event("tool_start", tool=tool, tool_input=tool_input)
        time.sleep(0.05)  # Exceeds the granularity of modification times.
        apply_effect()
        self.send_event("tool_end", tool=tool, tool_input=tool_input, result=result or {})

    def run_shell_call(self, command, directory, uses_cd):
        """Run `command` in `directory`, which a `cd` or else the tool's parameter selects."""
        tool, parameter = {
            "gemini": ("run_shell_command", "dir_path"),
            "opencode": ("bash", "workdir"),
        }[self.agent]
        full_command = f"cd {directory} && {command}"
        self.run_call(
            tool,
            {"command": full_command}
            if uses_cd
            else {"command": command, parameter: str(directory)},
            lambda: self.checkout.run_shell(full_command),
        )

    def end_session(self):
        self.send_event("turn_end", text=None if self.agent == "copilot" else "Done.")
        self.send_event("session_end")


def list_uploaded_copies(checkout, cluster, thread):
    """Sync `checkout`, and return the messages with SECRET that a new replica downloads."""
    checkout.run_json("sync")
    return [text for text in cluster.read_messages(thread) if SECRET in text]
