"""A received rename within a directory must not remove that directory under a running shell.

The teammate renames the only file of `lib`. A shell in `lib` runs `cdg sync`, and then writes a
file. With --control, `lib` has a second file.
"""

# /// cases
# default = { duration_s = 2, failure = 'got ..sync.: 1, .write.: 1' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts


def compute_results():
    files = {"lib/old.py": "value = 1\n"} | ({"lib/other.py": "other = 2\n"} if IS_CONTROL else {})
    owner, guest = create_shared_checkouts(files)
    owner.run_shell("mv lib/old.py lib/new.py; cdg sync")
    result = guest.run_shell(
        "set +e; cd lib; cdg sync >&2; echo $?; echo 'note = 1' > note.py; echo $?", check=False
    )
    print(result.stderr)
    assert guest.read_file("lib/new.py") == "value = 1\n"
    sync_status, write_status = map(int, result.stdout.split())
    return {"sync": 0, "write": 0}, {"sync": sync_status, "write": write_status}


run_comparison(compute_results)
