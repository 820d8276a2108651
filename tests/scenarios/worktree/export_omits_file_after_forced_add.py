"""After `git add -f`, an export must include the file that an earlier export left out.

Its ignore rule is added after a scan, and it is edited between two exports.
--control omits those exports.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.write_file("fixture.log", "GET /cart 200\n")
    owner.run_shell("cdg status; echo '*.log' > .gitignore")
    if not IS_CONTROL:
        for _ in range(2):
            result = owner.run_shell("echo line >> fixture.log; cdg export git -b review")
            assert "fixture.log" in result.stderr, "the export did not warn"
    owner.run_shell("git add -f fixture.log; cdg export git -b review")
    paths = owner.run_shell("git ls-tree --name-only review").stdout.split()
    return [".gitignore", "app.py", "fixture.log"], paths


run_comparison(compute_results)
