"""Conflict markers must not be recorded when the next conversation starts a thread."""

from support.case import IS_CONTROL, run_check
from support.directories import create_fork, create_repository


def check_recorded_text():
    checkout = create_repository("checkout")
    checkout.run_shell("cdg enable --project shop --idle-timeout 1")
    try:
        checkout.send_hook("UserPromptSubmit", prompt="Change the rate")
        fork = create_fork(checkout, "subagent")
        checkout.run_edit_call("app.py", "compute(5)", "main_rate(5)")
        fork.replace_text("app.py", "compute(5)", "fork_rate(5)")
        checkout.send_hook("Stop", last_assistant_message="Done.")
        if not IS_CONTROL:
            checkout.send_hook("SessionEnd", reason="other")
        checkout.run_shell("cdg merge subagent --markers", check=False)
        assert "<<<<<<<" in checkout.read_file("app.py"), "the merge wrote no markers"
        checkout.send_hook(
            "UserPromptSubmit",
            session_id="session-1" if IS_CONTROL else "session-2",
            prompt="Resolve the conflict in app.py",
        )
        text = checkout.run_shell("cdg show HEAD:app.py").stdout
        conflicted_paths = checkout.read_json("cdg status")["conflicted_paths"]
    finally:
        checkout.run_shell("cdg disable")
    markers = [
        line for line in text.splitlines() if line.startswith(("<<<<<<<", "=======", ">>>>>>>"))
    ]
    return (
        not markers,
        "no marker in HEAD:app.py",
        f"markers={markers}, conflicted_paths={conflicted_paths}",
    )


run_check(check_recorded_text)
