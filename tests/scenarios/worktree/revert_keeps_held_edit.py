"""`cdg revert` must undo a held edit of its prompt too, or say that this edit stays.

--control deletes a committed line instead of the teammate's, so nothing is held.
"""

# /// cases
# default = { duration_s = 5 }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import create_shared_checkouts, sync_directories


def check_behavior():
    owner, guest = create_shared_checkouts()
    guest.replace_text("app.py", "compute(10)", "validate(10)")
    sync_directories(guest, owner)
    earlier_text = owner.read_file("app.py")
    pattern = "compute(12)" if IS_CONTROL else "validate(10)"
    command = f"sed -i -e '/{pattern}/d' -e 's/compute(25)/cached(25)/' app.py"
    prompt = owner.run_prompt("Remove the slow step", lambda: owner.run_shell_call(command))
    result = owner.run_cdg("revert", prompt, check=False)
    output = result.stdout + result.stderr
    is_restored = owner.read_file("app.py") == earlier_text
    is_reported = "held" in output.lower() or "hold" in output.lower()
    return (
        is_restored or is_reported,
        "the text from before the prompt, or a notice of the held edit",
        f"restored: {is_restored}, status {result.returncode}, output {output!r}",
    )


run_check(check_behavior)
