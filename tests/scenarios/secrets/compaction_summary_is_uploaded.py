"""The summary of `/compact`, which can quote tool output, must not be recorded.

The reply of a subagent that has raised an earlier hook is. --control omits the compaction.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET
from support.transcripts import start_session


def compute_results():
    checkout, session = start_session("Check the configuration")
    session.send_hook("SubagentStart", agent_id="a1")
    session.send_hook("SubagentStop", agent_id="a1", last_assistant_message="It is valid.")
    session.end_turn()
    if not IS_CONTROL:
        summary = f"<summary>keys.local has {SECRET}</summary>"
        session.send_hook("SubagentStop", agent_id="a2", last_assistant_message=summary)
    log = checkout.run_shell("cdg log --json").stdout
    return [True, False], [text in log for text in ("It is valid.", SECRET)]


run_comparison(compute_results)
