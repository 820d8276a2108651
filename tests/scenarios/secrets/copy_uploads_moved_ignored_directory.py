"""An ignored directory that is moved to a public path stays private in a copy of its checkout.

The copy precedes the next scan, and gives the directory a new inode. With `recreated`, the
ignored path exists again. With `nested` and `file`, only a part of the directory moves. With
`rotated`, an ignored file moves, and another takes its path. --control scans first.
"""

# /// cases
# default = { duration_s = 2 }
# recreated = { duration_s = 2 }
# nested = { duration_s = 2 }
# file = { duration_s = 2 }
# rotated = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, Directory, create_shared_checkouts

# The path of the secret, and the command that moves it to output/key.
CASES = {
    "recreated": ("build/key", "mv build output; mkdir build"),
    "nested": ("build/nested/key", "mv build/nested output"),
    "file": ("build/key", "mkdir output; mv build/key output"),
    "rotated": ("key.local", "mkdir output; mv key.local output/key; touch key.local"),
}


def compute_results():
    default_case = ("build/key", "mv build output")
    path, command = next((CASES[name] for name in sys.argv if name in CASES), default_case)
    _, guest = create_shared_checkouts({".gitignore": "build/\n*.local\n"})
    guest.write_file(path, SECRET)
    guest.run_shell(f"sleep 0.05; cdg status; {command}")
    if IS_CONTROL:
        guest.run_shell("cdg status")
    guest.run_shell("cp -a . ../copy")
    copy = Directory("copy")
    copy.run_shell("cdg sync")
    search = copy.run_shell(f"cdg redact --text {SECRET} --dry-run --thread-only", check=False)
    return (True, ["output/key"]), (
        "nothing matches" in search.stderr,
        copy.read_json("cdg status")["unrecorded_paths"],
    )


run_comparison(compute_results)
