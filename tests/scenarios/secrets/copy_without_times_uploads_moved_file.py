"""A file that has left an ignored directory stays private in a copy that keeps no times.

--control keeps them.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, Directory, create_shared_checkouts


def compute_results():
    _, guest = create_shared_checkouts({".gitignore": "build/\n"})
    guest.write_file("build/key", SECRET)
    option = "-a" if IS_CONTROL else "-r"
    guest.run_shell(f"sleep 0.05; cdg status; mv build/key key; cp {option} . ../copy")
    copy = Directory("copy")
    copy.run_shell("cdg sync")
    search = copy.run_shell(f"cdg redact --text {SECRET} --dry-run --thread-only", check=False)
    return False, "nothing matches" not in search.stderr


run_comparison(compute_results)
