"""A redaction must not overwrite a synced new value on the disk where an agent wrote it.

One thread replaces the password of a committed URL, another its host, and the first redacts it.
edit: the first replacement is an agent's edit call. shell: it is an agent's `sed`.
other: the second replacement is an agent's edit call. With --control, a person makes both.
"""

# /// cases
# edit = { duration_s = 4 }
# shell = { duration_s = 4 }
# other = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    clone_repository,
    create_repository,
    start_cluster,
    sync_directories,
)

PASSWORD, HOST = "Xq7Lm2Vz9Kd4", "db1.internal.example"
URL = f"postgres://app:{PASSWORD}@{HOST}/shop"


def replace_value(checkout, old_text, new_text, is_agent):
    def run_call():
        if "shell" in sys.argv:
            checkout.run_shell_call(f"sed -i s/{old_text}/{new_text}/ settings.py")
        else:
            checkout.run_edit_call("settings.py", old_text, new_text)

    if is_agent and not IS_CONTROL:
        checkout.run_prompt("Update the settings", run_call)
    else:
        checkout.replace_text("settings.py", old_text, new_text)


def compute_results():
    start_cluster()
    first = create_repository("first", {"settings.py": f'DATABASE_URL = "{URL}"\n'})
    second = clone_repository(first, "second")
    first.run_shell("cdg init --thread shop/first")
    second.run_shell("cdg init --thread shop/second")
    replace_value(first, PASSWORD, "R0tAtEd_pW55", is_agent="other" not in sys.argv)
    replace_value(second, HOST, "pool.prod.test", is_agent="other" in sys.argv)
    sync_directories(second, first)
    expected = [checkout.read_file("settings.py") for checkout in (first, second)]
    first.run_cdg("redact", "--text", URL, check=False)
    for checkout in (first, second):
        checkout.run_cdg("sync", check=False)
    return expected, [checkout.read_file("settings.py") for checkout in (first, second)]


run_comparison(compute_results)
