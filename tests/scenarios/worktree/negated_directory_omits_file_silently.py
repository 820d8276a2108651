"""`cdg status` must name a directory that has gained a `!` rule, also if it has a tracked file.

--control omits the tracked file.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_old_repository


def compute_results():
    files = {} if IS_CONTROL else {"docs/.gitkeep": ""}
    owner = create_old_repository("owner", files | {".gitignore": "/docs\n"})
    owner.run_shell(f"cdg init --thread {THREAD}; echo '!/docs' >> .gitignore; cdg status")
    owner.run_write_call("docs/guide.md", "Guide\n")
    is_recorded = owner.run_shell("cdg blame docs/guide.md:1:1", check=False).returncode == 0
    return True, is_recorded or "docs" in owner.run_shell("cdg status").stdout


run_comparison(compute_results)
