"""A redaction must not overwrite a new value on the disk of another thread's author.

The redacting thread has replaced the host of a committed URL, and another thread its password.
--control omits the first edit.
"""

# /// cases
# default = { duration_s = 4, failure = 'got .*R0tAtEd_pW55@\*\*\*' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import clone_repository, create_repository, start_cluster, sync_directories

URL = "postgres://app:Xq7Lm2Vz9Kd4@db1.internal.example/shop"


def compute_results():
    start_cluster()
    first = create_repository("first", {"settings.py": f'DATABASE_URL = "{URL}"\n'})
    second = clone_repository(first, "second")
    first.run_shell("cdg init --thread shop/first")
    second.run_shell("cdg init --thread shop/second")
    if not IS_CONTROL:
        first.replace_text("settings.py", "db1.internal.example", "pool.prod.test")
    second.replace_text("settings.py", "Xq7Lm2Vz9Kd4", "R0tAtEd_pW55")
    sync_directories(first, second)
    expected = second.read_file("settings.py")
    first.run_cdg("redact", "--text", URL, check=False)
    second.run_cdg("sync", check=False)
    return expected, second.read_file("settings.py")


run_comparison(compute_results)
