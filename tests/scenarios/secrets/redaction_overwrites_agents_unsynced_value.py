"""A teammate's redaction must not overwrite an agent's unsynced new value on the agent's disk.

The agent replaces the password of a committed URL. With --control, a person replaces it.
"""

# /// cases
# default = { duration_s = 4 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts

PASSWORD = "Xq7Lm2Vz9Kd4"
URL = f"postgres://app:{PASSWORD}@db1.internal.example/shop"


def compute_results():
    owner, guest = create_shared_checkouts({"settings.py": f'DATABASE_URL = "{URL}"\n'})
    edit = guest.replace_text if IS_CONTROL else guest.run_edit_call
    guest.run_prompt("Rotate the password", lambda: edit("settings.py", PASSWORD, "R0tAtEd_pW55"))
    expected = guest.read_file("settings.py")
    owner.run_cdg("redact", "--text", URL, check=False)
    guest.run_cdg("sync", check=False)
    return expected, guest.read_file("settings.py")


run_comparison(compute_results)
