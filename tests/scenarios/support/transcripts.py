"""A Claude Code conversation that also writes its transcript."""

import datetime
import json
import uuid

from support.case import ROOT
from support.conversations import Checkout, Session


class TranscriptSession(Session):
    def __init__(self, checkout):
        super().__init__(checkout)
        self.path = ROOT / f"{self.fields['session_id']}.jsonl"
        self.fields["transcript_path"] = str(self.path)

    def append_record(self, kind, **fields):
        timestamp = datetime.datetime.now(datetime.UTC).isoformat()
        with self.path.open("a") as file:
            print(json.dumps({"type": kind, "timestamp": timestamp} | fields), file=file)

    def submit_prompt(self, prompt, check=True):
        super().submit_prompt(prompt, check)
        self.append_record("user", message={"content": prompt})

    def send_hook(self, event, check=True, **fields):
        super().send_hook(event, check, **fields)
        if event == "PreToolUse":
            # The transcript lags behind the recorder.
            self.checkout.run_json("status")
            call = {"type": "tool_use", "id": fields["tool_use_id"]}
            self.append_record("assistant", message={"content": [call]})

    def deny_call(self, name, tool_input, **fields):
        call_id = uuid.uuid4().hex
        self.send_hook("PreToolUse", tool_name=name, tool_input=tool_input, tool_use_id=call_id)
        result = {"type": "tool_result", "tool_use_id": call_id, "is_error": True}
        self.append_record(
            "user", message={"content": [result]}, promptId=self.fields["prompt_id"], **fields
        )

    def start_task(self, name, tool_input, response):
        fields = {"tool_name": name, "tool_input": tool_input, "tool_use_id": uuid.uuid4().hex}
        self.send_hook("PreToolUse", **fields)
        self.send_hook("PostToolUse", tool_response=response, **fields)


def start_session(prompt):
    """Returns a checkout with a thread, and a conversation that has received `prompt`."""
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n", ".gitignore": "*.local\n"})
    checkout.run_json("init", "--thread", "shop/task")
    session = TranscriptSession(checkout)
    session.submit_prompt(prompt)
    return checkout, session


def read_root_text(checkout, path):
    """Returns the text of the first message that led to the file at `path`."""
    return checkout.run_json("blame", f"{path}:1:1")["messages"][-1]["text"]
