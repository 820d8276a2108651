"""An ignored directory that is moved to a public path stays private in a copy of its checkout.

The copy precedes the next scan, and gives the directory a new inode. --control scans first.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, Directory, create_shared_checkouts


def compute_results():
    _, guest = create_shared_checkouts({".gitignore": "build/\n"})
    guest.run_shell(f"mkdir build; echo {SECRET} > build/key; cdg status; mv build output")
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
